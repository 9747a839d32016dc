package com.hexmoor.protocol.json;

import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonInput.FieldException;
import com.hexmoor.protocol.json.JsonInput.Schema;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.HoldTerms;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses and writes the JSON of holds and resolutions. */
public final class HoldJson {
    private static final Schema TERMS = new Schema(1, "until", "resolver");
    private static final Schema RESOLUTION = new Schema(4, "ledger", "hold", "transfer_id", "action", "amount");

    private HoldJson() {}

    /** Parses {"resolutions": [...]}. Any mistake throws {@link HexmoorException} with invalid_request. */
    public static List<Resolution> parseResolutions(byte[] body) {
        return JsonInput.readDocument(body, 0, body.length, in -> {
            List<Resolution> resolutions = new ArrayList<>();
            in.readObject(
                    new Schema(1, "resolutions"),
                    (name, value) ->
                            resolutions.addAll(value.readArray(FrameLimits.MAX_RESOLUTIONS, HoldJson::readResolution)));
            return resolutions;
        });
    }

    public static void writeResult(JsonOutput json, ResolutionResult result) throws IOException {
        json.getGenerator().writeStartObject();
        json.writeResultFields(result.result());
        json.writeOptionalField("hold_state", result.holdState());
        json.getGenerator().writeEndObject();
    }

    public static void writeHold(JsonOutput json, HoldInfo hold) throws IOException {
        json.getGenerator().writeStartObject();
        json.writeLongField("position", hold.position());
        json.writeLongField("hold", hold.hold());
        json.writeOptionalField("transfer_id", hold.transferId());
        json.writeOptionalField("principal", hold.principal());
        json.writeOptionalField("resolver", hold.resolver());
        json.writeOptionalField("until", JsonOutput.formatExpiry(hold.until()));
        json.writeArrayField("held_legs", hold.heldLegs(), JsonOutput::writeLeg);
        json.writeOptionalField("hold_state", hold.state());
        json.writeOptionalField(
                "resolution_position", hold.resolutionPosition() == 0 ? null : hold.resolutionPosition());
        json.writeOptionalField("amount", hold.partialAmount() == 0 ? null : hold.partialAmount());
        json.getGenerator().writeEndObject();
    }

    public static void writePageEntry(JsonOutput json, HoldPage.Entry entry) throws IOException {
        json.getGenerator().writeStartObject();
        json.writeLongField("hold", entry.hold());
        json.writeOptionalField("until", JsonOutput.formatExpiry(entry.until()));
        json.writeLongField("amount", entry.amount());
        json.getGenerator().writeEndObject();
    }

    static HoldTerms readTerms(JsonInput in) throws IOException {
        var fields = new Fields();
        in.readObject(TERMS, fields);
        return new HoldTerms(fields.until, fields.resolver);
    }

    private static Resolution readResolution(JsonInput in) throws IOException {
        var fields = new Fields();
        in.readObject(RESOLUTION, fields);
        return new Resolution(
                fields.ledger, fields.hold, Objects.requireNonNull(fields.transferId), fields.action, fields.amount);
    }

    private static Resolution.Action parseAction(String text) {
        for (Resolution.Action action : Resolution.Action.values()) {
            if (action.name().equalsIgnoreCase(text)) {
                return action;
            }
        }
        throw new IllegalArgumentException("expected post or void, but found " + Texts.quote(text));
    }

    /** The fields of either object; a Schema selects the ones that an object may have. */
    private static final class Fields implements JsonInput.FieldReader {
        Instant until = Instant.EPOCH;

        @Nullable
        String resolver;

        String ledger = "";
        long hold;

        @Nullable
        TransferId transferId;

        Resolution.Action action = Resolution.Action.VOID;
        long amount;

        @Override
        public void readField(String name, JsonInput in) throws IOException {
            switch (name) {
                case "until" -> until = in.readTime();
                case "resolver" -> resolver = in.readString();
                case "ledger" -> ledger = in.readLedgerCode();
                case "hold" -> hold = in.readNonNegativeLong();
                case "transfer_id" -> transferId = in.readId();
                case "action" -> action = in.readParsedString(HoldJson::parseAction);
                case "amount" -> {
                    amount = in.readLong();
                    if (amount < 1) {
                        throw new FieldException("must be at least 1; omit it to post the whole hold");
                    }
                }
                default -> throw new IllegalStateException("no reader for field name=" + name);
            }
        }
    }
}
