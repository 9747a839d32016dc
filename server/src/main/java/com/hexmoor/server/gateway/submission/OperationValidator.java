package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Privilege;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the values of a decoded operation, so that execution may assume them. It allocates only for a refusal. */
public final class OperationValidator {
    /** No sum of 1,024 amounts below this magnitude overflows. */
    private static final long SMALL_AMOUNT_LIMIT = 1L << 52;

    private final List<String> ledgerCodes;
    private final CharsetDecoder utf8Decoder = StandardCharsets.UTF_8.newDecoder();
    private final ByteBuffer textBytes = ByteBuffer.allocate(Operation.MAX_DATA_BYTES);
    private final CharBuffer textChars = CharBuffer.allocate(Operation.MAX_DATA_BYTES);

    /** By ledger index; all zero between calls. */
    private final long[] ledgerSums;

    public OperationValidator(List<String> ledgerCodes) {
        this.ledgerCodes = ledgerCodes;
        ledgerSums = new long[ledgerCodes.size()];
    }

    /** Returns why operation must be refused, or null. It also makes the operation's participants canonical. */
    public Reply.@Nullable Failure findDefect(Operation operation) {
        operation.collectParticipants();
        for (int index = 0; index < operation.participantCount; index++) {
            if (operation.participants[index] >= ledgerCodes.size()) {
                return createUnknownLedger(operation.participants[index], ledgerCodes.size());
            }
        }
        if (operation.getRequiredPrivilege() == Privilege.SYSTEM) {
            return AccessPolicy.SYSTEM_ONLY;
        }
        String invalidValue = operation.findInvalidValue();
        return invalidValue != null ? createInvalid(invalidValue) : findEffectDefect(operation);
    }

    public static Reply.Failure createUnknownLedger(int ledger, int ledgerCount) {
        return new Reply.Failure(
                ErrorCode.UNKNOWN_LEDGER, "ledger index=" + ledger + " is not one of the " + ledgerCount + " ledgers");
    }

    /** Checks the rules that hold for every kind of operation, such as the conservation of each ledger's total. */
    private Reply.@Nullable Failure findEffectDefect(Operation operation) {
        long magnitudeBits = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            long amount = operation.legAmounts[leg];
            if (amount == 0 || amount == Long.MIN_VALUE) {
                return createInvalid("legs[" + leg + "].amount=" + amount + " must have a magnitude from 1 to 2^63-1");
            }
            if (operation.legAccounts[leg] < 0) {
                return createInvalid("legs[" + leg + "].account=" + operation.legAccounts[leg] + " is negative");
            }
            magnitudeBits |= Math.abs(amount);
        }
        Reply.Failure defect = findConditionDefect(operation);
        if (defect != null) {
            return defect;
        }
        if (operation.participantCount > Operation.MAX_LEG_LEDGERS) {
            long ledgerCount = Arrays.stream(operation.legLedgers, 0, operation.legCount)
                    .distinct()
                    .count();
            if (ledgerCount > Operation.MAX_LEG_LEDGERS) {
                return createInvalid(
                        "legs name " + ledgerCount + " ledgers; the maximum is " + Operation.MAX_LEG_LEDGERS);
            }
        }
        if (operation.textLength > 0 && !isValidText(operation.text, operation.textLength)) {
            return createInvalid("reference is not valid UTF-8");
        }
        if (operation.hasData && !isValidText(operation.data, operation.data.length)) {
            return createInvalid("data is not valid UTF-8");
        }
        return magnitudeBits < SMALL_AMOUNT_LIMIT && hasZeroSums(operation) ? null : findSumDefect(operation);
    }

    private static Reply.@Nullable Failure findConditionDefect(Operation operation) {
        for (int index = 0; index < operation.conditionCount; index++) {
            long account = operation.conditionAccounts[index];
            if (account < 0) {
                return createInvalid("conditions[" + index + "].account=" + account + " is negative");
            }
            if (operation.conditionMinimums[index] == Long.MIN_VALUE
                    && operation.conditionMaximums[index] == Long.MAX_VALUE) {
                return createInvalid("conditions[" + index + "] needs a min_balance or a max_balance");
            }
        }
        return null;
    }

    private boolean isValidText(byte[] text, int length) {
        textBytes.clear().put(text, 0, length).flip();
        return !utf8Decoder.reset().decode(textBytes, textChars.clear(), true).isError();
    }

    private boolean hasZeroSums(Operation operation) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            ledgerSums[operation.legLedgers[leg]] += operation.legAmounts[leg];
        }
        long sumBits = 0;
        for (int index = 0; index < operation.participantCount; index++) {
            sumBits |= ledgerSums[operation.participants[index]];
            ledgerSums[operation.participants[index]] = 0;
        }
        return sumBits == 0;
    }

    /** The exact check, for a transfer that is unbalanced or has amounts whose sums could wrap. */
    private Reply.@Nullable Failure findSumDefect(Operation operation) {
        var accountSums = new LinkedHashMap<Request.AccountKey, BigInteger>();
        var exactLedgerSums = new LinkedHashMap<Integer, BigInteger>();
        for (int leg = 0; leg < operation.legCount; leg++) {
            var amount = BigInteger.valueOf(operation.legAmounts[leg]);
            var key = new Request.AccountKey(operation.legLedgers[leg], operation.legAccounts[leg]);
            accountSums.merge(key, amount, BigInteger::add);
            exactLedgerSums.merge(key.ledger(), amount, BigInteger::add);
        }
        for (var entry : exactLedgerSums.entrySet()) {
            if (entry.getValue().signum() != 0) {
                String message = "the legs on " + ledgerCodes.get(entry.getKey()) + " sum to " + entry.getValue();
                return new Reply.Failure(ErrorCode.UNBALANCED_LEGS, message + ", not 0");
            }
        }
        for (var entry : accountSums.entrySet()) {
            if (entry.getValue().abs().bitLength() >= Long.SIZE) {
                String account = ledgerCodes.get(entry.getKey().ledger()) + ":"
                        + entry.getKey().account();
                return createInvalid("the net amount " + entry.getValue() + " on " + account + " exceeds 2^63-1");
            }
        }
        return null;
    }

    private static Reply.Failure createInvalid(String message) {
        return new Reply.Failure(ErrorCode.INVALID_TRANSFER, message);
    }
}
