package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.SubmitFrame;
import java.util.List;
import java.util.stream.LongStream;

/** Builds operations for tests. */
final class Operations {
    static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");
    static final int USD = 0;
    static final int EUR = 1;
    static final int GBP = 2;

    private Operations() {}

    static Operation createTransfer(long id, int ledger, long payer, long payee, long amount) {
        return new Operation()
                .resetTransfer(0, id)
                .addLeg(ledger, payer, -amount)
                .addLeg(ledger, payee, amount);
    }

    static Operation createOpening(int ledger, long account, long openingBalance) {
        var operation = new Operation();
        operation.type = Operation.OPEN_ACCOUNT;
        operation.ledger = ledger;
        operation.account = account;
        operation.openingBalance = openingBalance;
        return operation;
    }

    static Operation createUpdate(long id, int ledger, long account, long overdraftLimit, int state) {
        Operation operation = createOpening(ledger, account, 0);
        operation.type = Operation.UPDATE_ACCOUNT;
        operation.idLow = id;
        operation.overdraftLimit = overdraftLimit;
        operation.state = state;
        return operation;
    }

    static Operation setReference(Operation transfer, byte[] reference) {
        System.arraycopy(reference, 0, transfer.text, 0, reference.length);
        transfer.textLength = reference.length;
        return transfer;
    }

    static byte[] encode(Operation operation) {
        var out = new ByteWriter();
        OperationCodec.encode(operation, out);
        return out.toByteArray();
    }

    static Request.ReadBalances createBalanceRead(long minPosition, int ledger, long... accounts) {
        return new Request.ReadBalances(
                minPosition,
                LongStream.of(accounts)
                        .mapToObj(account -> new Request.AccountKey(ledger, account))
                        .toList());
    }

    /** Encodes operation with its approvals, as in a SUBMIT frame. */
    static byte[] encodeItem(Operation operation) {
        var out = new ByteWriter();
        SubmitFrame.writeOperation(out, operation);
        return new ByteReader(out.toByteArray()).readSizedBytes();
    }
}
