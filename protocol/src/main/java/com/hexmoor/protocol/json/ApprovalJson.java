package com.hexmoor.protocol.json;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the terms of an approval. Any mistake throws HexmoorException with invalid_request. */
public final class ApprovalJson {
    private static final JsonInput.Schema TERMS =
            new JsonInput.Schema(3, "submitter", "expires_at", "legs", "transfer_id", "reusable", "conditions");

    private ApprovalJson() {}

    public static ApprovalTerms parseTerms(byte[] body) {
        Fields fields = new Fields();
        return JsonInput.readDocument(body, 0, body.length, in -> {
            in.readObject(TERMS, fields);
            return new ApprovalTerms(
                    fields.submitter,
                    fields.transferId,
                    fields.reusable,
                    fields.expiresAt,
                    fields.legs,
                    fields.conditions);
        });
    }

    private static final class Fields implements JsonInput.FieldReader {
        String submitter = "";

        @Nullable
        TransferId transferId;

        boolean reusable;
        Instant expiresAt = Instant.EPOCH;
        List<Leg> legs = List.of();
        List<Condition> conditions = List.of();

        @Override
        public void readField(String name, JsonInput in) throws IOException {
            switch (name) {
                case "submitter" -> submitter = in.readString();
                case "transfer_id" -> transferId = in.readId();
                case "reusable" -> reusable = in.readBoolean();
                case "expires_at" -> expiresAt = in.readTime();
                case "legs" -> legs = in.readArray(Terms.MAX_LEGS, OperationJson::readLeg);
                case "conditions" -> conditions = in.readArray(Operation.MAX_CONDITIONS, OperationJson::readCondition);
                default -> throw new IllegalStateException("no reader for field name=" + name);
            }
        }
    }
}
