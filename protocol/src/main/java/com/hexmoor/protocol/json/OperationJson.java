package com.hexmoor.protocol.json;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonInput.FieldException;
import com.hexmoor.protocol.json.JsonInput.Schema;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.HoldTerms;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Parses operations. A document that is wrong as a whole throws {@link HexmoorException} with invalid_request. */
public final class OperationJson {
    private static final Schema TRANSFER = new Schema(
            2, "id", "legs", "conditions", "reference", "expires_at", "approvals", "hold", "data", "override");
    private static final Schema PACED_TRANSFER = new Schema(
            2, "id", "legs", "conditions", "reference", "expires_at", "approvals", "hold", "data", "override", "at_us");
    private static final Schema LEG = new Schema(3, "ledger", "account", "amount");
    private static final Schema CONDITION = new Schema(2, "ledger", "account", "min_balance", "max_balance");
    private static final Schema OPENING =
            new Schema(2, "ledger", "account", "opening_balance", "overdraft_limit", "state");
    private static final Schema UPDATE = new Schema(1, "id", "overdraft_limit", "state");

    // The heap of a parsed transfer, and of a leg or condition with its ledger code, without compressed references.
    private static final int TRANSFER_HEAP_BYTES = 256;
    private static final int PART_HEAP_BYTES = 108;

    private OperationJson() {}

    /** Parses {"transfers": [...]}. After each element, onHeapBytes gets the heap that it takes, and may throw to end the parse. */
    public static List<ParsedOperation> parseTransfers(byte[] body, LongConsumer onHeapBytes) {
        return parseList(body, "transfers", in -> {
            Fields fields = new Fields();
            ParsedOperation parsed = readTransfer(in, TRANSFER, fields);
            if (parsed instanceof ParsedOperation.Valid) {
                onHeapBytes.accept(fields.estimateHeapBytes());
            }
            return parsed;
        });
    }

    /** Parses {"accounts": [...]}. */
    public static List<ParsedOperation> parseOpenings(byte[] body) {
        return parseList(body, "accounts", OperationJson::readOpening);
    }

    /** Parses one line of JSON Lines, which may have an at_us field if isPaced. Wrong syntax gives a refusal too. */
    public static ParsedOperation parseTransferLine(byte[] bytes, int offset, int length, boolean isPaced) {
        try {
            return JsonInput.readDocument(
                    bytes, offset, length, in -> readTransfer(in, isPaced ? PACED_TRANSFER : TRANSFER, new Fields()));
        } catch (HexmoorException e) {
            return createRefusal(null, e.getMessage());
        }
    }

    /** Parses the change of one account. */
    public static AccountUpdate parseUpdate(byte[] body, String ledger, long account) {
        return JsonInput.readDocument(body, 0, body.length, in -> {
            Fields fields = new Fields();
            in.readObject(UPDATE, fields);
            if (fields.overdraftLimit == null && fields.state == null) {
                throw new FieldException("expected the field 'overdraft_limit' or 'state'");
            }
            return new AccountUpdate(
                    Objects.requireNonNull(fields.id), ledger, account, fields.overdraftLimit, fields.state);
        });
    }

    private static List<ParsedOperation> parseList(
            byte[] body, String field, JsonInput.ValueReader<ParsedOperation> reader) {
        return JsonInput.readDocument(body, 0, body.length, in -> {
            List<ParsedOperation> operations = new ArrayList<>();
            in.readObject(
                    new Schema(1, field),
                    (name, value) -> operations.addAll(value.readArray(FrameLimits.MAX_ITEMS, reader)));
            return operations;
        });
    }

    private static ParsedOperation readTransfer(JsonInput in, Schema schema, Fields fields) throws IOException {
        try {
            in.readObject(schema, fields);
        } catch (FieldException e) {
            in.skipValue();
            return createRefusal(fields.id, e.getMessage());
        }
        TransferId id = Objects.requireNonNull(fields.id);
        var transfer = new Transfer(
                id,
                fields.legs,
                fields.conditions,
                fields.reference,
                fields.expiresAt,
                fields.approvals,
                fields.data,
                fields.override);
        return new ParsedOperation.Valid(
                fields.hold == null ? transfer : transfer.withHold(fields.hold.until(), fields.hold.resolver()),
                fields.atMicros);
    }

    private static ParsedOperation readOpening(JsonInput in) throws IOException {
        Fields fields = new Fields();
        try {
            in.readObject(OPENING, fields);
        } catch (FieldException e) {
            in.skipValue();
            return createRefusal(null, e.getMessage());
        }
        long overdraftLimit = Objects.requireNonNullElse(fields.overdraftLimit, 0L);
        AccountState state = Objects.requireNonNullElse(fields.state, AccountState.OPEN);
        return new ParsedOperation.Valid(
                new AccountOpening(fields.ledger, fields.account, fields.amount, overdraftLimit, state), -1);
    }

    static Leg readLeg(JsonInput in) throws IOException {
        Fields fields = new Fields();
        in.readObject(LEG, fields);
        return new Leg(fields.ledger, fields.account, fields.amount);
    }

    static Condition readCondition(JsonInput in) throws IOException {
        Fields fields = new Fields();
        in.readObject(CONDITION, fields);
        return new Condition(fields.ledger, fields.account, fields.minBalance, fields.maxBalance);
    }

    private static ParsedOperation createRefusal(@Nullable TransferId id, String message) {
        return new ParsedOperation.Refused(Result.fromFailure(id, ResultCode.INVALID_TRANSFER, message));
    }

    /** The fields of any of the objects; a Schema selects the ones that an object may have. */
    private static final class Fields implements JsonInput.FieldReader {
        @Nullable
        TransferId id;

        List<Leg> legs = List.of();
        List<Condition> conditions = List.of();
        List<String> approvals = List.of();

        @Nullable
        String reference;

        @Nullable
        String data;

        @Nullable
        Instant expiresAt;

        @Nullable
        HoldTerms hold;

        boolean override;
        long atMicros = -1;
        String ledger = "";
        long account;
        long amount;
        long minBalance = Long.MIN_VALUE;
        long maxBalance = Long.MAX_VALUE;

        @Nullable
        Long overdraftLimit;

        @Nullable
        AccountState state;

        long estimateHeapBytes() {
            long characterCount = countCharacters(reference)
                    + countCharacters(data)
                    + countCharacters(hold == null ? null : hold.resolver());
            for (Leg leg : legs) {
                characterCount += leg.ledger().length();
            }
            for (Condition condition : conditions) {
                characterCount += condition.ledger().length();
            }
            for (String approval : approvals) {
                characterCount += approval.length();
            }
            return TRANSFER_HEAP_BYTES
                    + (long) PART_HEAP_BYTES * (legs.size() + conditions.size() + approvals.size())
                    + Character.BYTES * characterCount;
        }

        private static long countCharacters(@Nullable String text) {
            return text == null ? 0 : text.length();
        }

        @Override
        public void readField(String name, JsonInput in) throws IOException {
            switch (name) {
                case "id" -> id = in.readId();
                case "legs" -> legs = in.readArray(Operation.MAX_WIDE_LEGS, OperationJson::readLeg);
                case "conditions" -> conditions = in.readArray(Operation.MAX_CONDITIONS, OperationJson::readCondition);
                case "reference" -> reference = in.readString();
                case "expires_at" -> expiresAt = in.readTime();
                case "approvals" -> approvals = in.readArray(RecordPayload.MAX_APPROVERS, JsonInput::readString);
                case "data" -> data = in.readString();
                case "override" -> override = in.readBoolean();
                case "hold" -> hold = HoldJson.readTerms(in);
                case "at_us" -> atMicros = in.readNonNegativeLong();
                case "ledger" -> ledger = in.readLedgerCode();
                case "account" -> account = in.readNonNegativeLong();
                case "amount", "opening_balance" -> amount = in.readLong();
                case "min_balance" -> minBalance = in.readLong();
                case "max_balance" -> maxBalance = in.readLong();
                case "overdraft_limit" -> overdraftLimit = in.readNonNegativeLong();
                case "state" -> state = in.readParsedString(AccountState::parse);
                default -> throw new IllegalStateException("no reader for field name=" + name);
            }
        }
    }
}
