package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Request.AccountKey;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sends and records reads. Each goes to a random gateway, through a client that cannot fail over, so that a gateway
 * that is cut off or was paused keeps being asked. Not thread-safe.
 */
final class ReadSender implements AutoCloseable {
    private static final int LOG_PAGE_RECORDS = 20;

    private final AuditWorkload workload;
    private final Recording recording;
    private final List<HexmoorClient> clients = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final Operation operation = new Operation();

    ReadSender(ClientConfig config, ClientOptions options, AuditWorkload workload, Recording recording) {
        this.workload = workload;
        this.recording = recording;
        ClientOptions connectOptions = options.withRetryRefusals(false).withTimeout(Audit.CONNECT_TIMEOUT);
        for (String endpoint : config.endpoints()) {
            clients.add(HexmoorClient.connect(config.withEndpoints(List.of(endpoint)), connectOptions)
                    .withTimeout(options.timeout()));
        }
    }

    void sendRandomRead() {
        // The result is fetched first, so that seenPosition covers it.
        int submission = sampleSubmission();
        boolean isAcknowledged = recording.getResult(submission) > 0;
        long seenPosition = recording.getSeenPosition();
        long minPosition = seenPosition > 0 && random.nextBoolean() ? seenPosition : Request.LATEST;
        workload.fillOperation(recording.getKey(submission), operation);
        int kind = random.nextInt(100);
        if (kind < 30) {
            List<AccountKey> witnesses = workload.listWitnessAccounts(random.nextInt(workload.getLedgerCount()));
            sendRequest(seenPosition, new Request.ReadBalances(minPosition, witnesses), true);
        } else if (kind < 40 && isAcknowledged) {
            int ledger = operation.participants[random.nextInt(operation.participantCount)];
            var lookup = new Request.LookupTransfer(minPosition, ledger, operation.idHigh, operation.idLow, "");
            sendRequest(seenPosition, lookup, false);
        } else if (kind == 40) {
            long fromPosition = Math.max(1, seenPosition - LOG_PAGE_RECORDS / 2);
            sendRequest(seenPosition, new Request.ReadLog(fromPosition, LOG_PAGE_RECORDS), false);
        } else {
            sendRequest(seenPosition, new Request.ReadBalances(minPosition, sampleAccounts()), false);
        }
    }

    void sendTotalsRead() {
        var request = new Request.ReadTotals(Request.LATEST, random.nextInt(workload.getLedgerCount()), "");
        sendRequest(recording.getSeenPosition(), request, false);
    }

    /** No read is recorded after this returns. */
    @Override
    public void close() {
        clients.forEach(HexmoorClient::close);
    }

    /** Prefers recent submissions, whose accounts are the most likely to have undecided legs. */
    private int sampleSubmission() {
        int sentCount = recording.getSubmissionCount();
        return Math.max(0, sentCount - (int) Math.pow(sentCount, random.nextDouble()));
    }

    private List<AccountKey> sampleAccounts() {
        List<AccountKey> accounts = new ArrayList<>();
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            workload.fillOperation(recording.getKey(sampleSubmission()), operation);
            if (operation.type == Operation.UPDATE_ACCOUNT) {
                accounts.add(new AccountKey(operation.ledger, operation.account));
                continue;
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                accounts.add(new AccountKey(operation.legLedgers[leg], operation.legAccounts[leg]));
            }
        }
        return accounts;
    }

    private void sendRequest(long seenPosition, Request request, boolean isWitness) {
        HexmoorClient client = clients.get(random.nextInt(clients.size()));
        client.sendRequest(request, Reply.class).whenComplete((reply, error) -> {
            if (error == null) {
                recording.addObservation(new Observation(seenPosition, request, reply, isWitness));
            } else if (error.getCause() instanceof HexmoorException cause && cause.getCode() == ResultCode.NOT_FOUND) {
                var failure = new Reply.Failure(ErrorCode.NOT_FOUND, "");
                recording.addObservation(new Observation(seenPosition, request, failure, false));
            }
        });
    }
}
