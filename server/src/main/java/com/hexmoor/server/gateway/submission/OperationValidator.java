package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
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
    /** No sum of 64 amounts below this magnitude overflows. */
    private static final long SMALL_AMOUNT_LIMIT = 1L << 56;

    private final List<String> ledgerCodes;
    private final CharsetDecoder utf8Decoder = StandardCharsets.UTF_8.newDecoder();
    private final ByteBuffer referenceBytes = ByteBuffer.allocate(Operation.MAX_REFERENCE_BYTES);
    private final CharBuffer referenceChars = CharBuffer.allocate(Operation.MAX_REFERENCE_BYTES);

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
        return switch (operation.type) {
            case TRANSFER -> findTransferDefect(operation);
            case OPEN_ACCOUNT -> findAccountDefect(operation, 0);
            case UPDATE_ACCOUNT -> findAccountDefect(operation, Operation.UNCHANGED);
            case CREATE_LEDGER ->
                new Reply.Failure(ErrorCode.FORBIDDEN, "ledgers are created by the cluster's configuration");
        };
    }

    public static Reply.Failure createUnknownLedger(int ledger, int ledgerCount) {
        return new Reply.Failure(
                ErrorCode.UNKNOWN_LEDGER, "ledger index=" + ledger + " is not one of the " + ledgerCount + " ledgers");
    }

    /** lowestValue is the least overdraft limit and state that the operation's type allows. */
    private static Reply.@Nullable Failure findAccountDefect(Operation operation, int lowestValue) {
        if (operation.account < 0) {
            return createInvalid("account=" + operation.account + " is negative");
        }
        if (operation.overdraftLimit < lowestValue) {
            return createInvalid("overdraft_limit=" + operation.overdraftLimit + " is negative");
        }
        if (operation.state < lowestValue || operation.state > Operation.STATE_CLOSED) {
            return createInvalid("state=" + operation.state + " is not open, frozen or closed");
        }
        if (operation.type == Operation.OPEN_ACCOUNT
                && operation.state == Operation.STATE_CLOSED
                && operation.openingBalance != 0) {
            return createInvalid("a closed account needs a zero balance, not " + operation.openingBalance);
        }
        return null;
    }

    private Reply.@Nullable Failure findTransferDefect(Operation transfer) {
        if (transfer.legCount < 2) {
            return createInvalid("legs has " + transfer.legCount + " elements; the minimum is 2");
        }
        long magnitudeBits = 0;
        for (int leg = 0; leg < transfer.legCount; leg++) {
            long amount = transfer.legAmounts[leg];
            if (amount == 0 || amount == Long.MIN_VALUE) {
                return createInvalid("legs[" + leg + "].amount=" + amount + " must have a magnitude from 1 to 2^63-1");
            }
            if (transfer.legAccounts[leg] < 0) {
                return createInvalid("legs[" + leg + "].account=" + transfer.legAccounts[leg] + " is negative");
            }
            magnitudeBits |= Math.abs(amount);
        }
        Reply.Failure defect = findConditionDefect(transfer);
        if (defect != null) {
            return defect;
        }
        if (transfer.participantCount > Operation.MAX_LEG_LEDGERS) {
            long ledgerCount = Arrays.stream(transfer.legLedgers, 0, transfer.legCount)
                    .distinct()
                    .count();
            if (ledgerCount > Operation.MAX_LEG_LEDGERS) {
                return createInvalid(
                        "legs name " + ledgerCount + " ledgers; the maximum is " + Operation.MAX_LEG_LEDGERS);
            }
        }
        if (transfer.textLength > 0 && !hasValidReference(transfer)) {
            return createInvalid("reference is not valid UTF-8");
        }
        return magnitudeBits < SMALL_AMOUNT_LIMIT && hasZeroSums(transfer) ? null : findSumDefect(transfer);
    }

    private static Reply.@Nullable Failure findConditionDefect(Operation transfer) {
        for (int index = 0; index < transfer.conditionCount; index++) {
            long account = transfer.conditionAccounts[index];
            if (account < 0) {
                return createInvalid("conditions[" + index + "].account=" + account + " is negative");
            }
            if (transfer.conditionMinimums[index] == Long.MIN_VALUE
                    && transfer.conditionMaximums[index] == Long.MAX_VALUE) {
                return createInvalid("conditions[" + index + "] needs a min_balance or a max_balance");
            }
        }
        return null;
    }

    private boolean hasValidReference(Operation transfer) {
        referenceBytes.clear().put(transfer.text, 0, transfer.textLength).flip();
        return !utf8Decoder
                .reset()
                .decode(referenceBytes, referenceChars.clear(), true)
                .isError();
    }

    private boolean hasZeroSums(Operation transfer) {
        for (int leg = 0; leg < transfer.legCount; leg++) {
            ledgerSums[transfer.legLedgers[leg]] += transfer.legAmounts[leg];
        }
        long sumBits = 0;
        for (int index = 0; index < transfer.participantCount; index++) {
            sumBits |= ledgerSums[transfer.participants[index]];
            ledgerSums[transfer.participants[index]] = 0;
        }
        return sumBits == 0;
    }

    /** The exact check, for a transfer that is unbalanced or has amounts whose sums could wrap. */
    private Reply.@Nullable Failure findSumDefect(Operation transfer) {
        var accountSums = new LinkedHashMap<Request.AccountKey, BigInteger>();
        var exactLedgerSums = new LinkedHashMap<Integer, BigInteger>();
        for (int leg = 0; leg < transfer.legCount; leg++) {
            var amount = BigInteger.valueOf(transfer.legAmounts[leg]);
            var key = new Request.AccountKey(transfer.legLedgers[leg], transfer.legAccounts[leg]);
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
