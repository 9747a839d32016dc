package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResendObserver;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.SubmitFrame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import javax.net.ssl.SSLSocketFactory;

/**
 * Sends and records batches. Each gateway has HTTP, a direct connection and a library client that prefers it, and each
 * batch takes a random one of these, so a retry usually reaches another gateway. Not thread-safe.
 */
final class Submitter implements AutoCloseable {
    private static final double RETRY_SHARE = 0.01;
    private static final double CONFLICT_SHARE = 0.003;
    private static final double HTTP_SHARE = 0.05;
    private static final int BATCHES_PER_MARK = 20;
    /** Large enough that a call never blocks the load. */
    private static final long MAX_PENDING_BYTES = 1L << 30;

    private final ClientConfig config;
    private final AuditWorkload workload;
    private final Recording recording;
    private final SSLSocketFactory tls;
    private final HttpGateways httpGateways;
    private final HttpSubmitter http;
    private final int timeoutMillis;
    private final List<HexmoorClient> libraryClients = new ArrayList<>();
    private final List<DirectConnection> connections = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final Operation operation = new Operation();
    private final OperationBatch batch = new OperationBatch();
    private final ByteWriter frame = new ByteWriter();
    private final Set<HistoryMark> historyMarks = new HashSet<>();
    private int nextKey;
    private int connectionCount;

    Submitter(ClientConfig config, ClientOptions options, AuditWorkload workload, Recording recording) {
        this.config = config;
        this.workload = workload;
        this.recording = recording;
        tls = DirectConnection.createTlsContext(config).getSocketFactory();
        timeoutMillis = (int) options.timeout().toMillis();
        for (int gateway = 0; gateway < config.endpoints().size(); gateway++) {
            ClientOptions connectOptions = options.withTimeout(Audit.CONNECT_TIMEOUT)
                    .withPreferredGateway(gateway)
                    .withRetryRefusals(retriesRefusals(gateway))
                    .withMaxPendingBytes(MAX_PENDING_BYTES);
            libraryClients.add(ResendObserver.connectClient(config, connectOptions, recording::addResentDuplicate)
                    .withTimeout(options.timeout()));
            connections.add(openConnection(gateway));
        }
        httpGateways = new HttpGateways(config, options.timeout());
        http = new HttpSubmitter(httpGateways, libraryClients.getFirst().getLedgers(), workload, recording);
    }

    /** Sends count operations: mostly new ones, some retries, and some that reuse an id with other content. */
    void submitMix(int count) {
        int[] keys = new int[count];
        int sentCount = recording.getSubmissionCount();
        for (int index = 0; index < count; index++) {
            double kind = random.nextDouble();
            if (sentCount > 0 && kind < RETRY_SHARE + CONFLICT_SHARE) {
                // A log-uniform age reaches both operations in flight and the oldest ones.
                int age = (int) Math.pow(sentCount, random.nextDouble());
                keys[index] = recording.getKey(sentCount - age) ^ (kind < RETRY_SHARE ? 0 : 1);
            } else {
                keys[index] = nextKey;
                nextKey = Math.addExact(nextKey, 2);
            }
        }
        int gateway = random.nextInt(connections.size());
        if (connections.get(gateway).hasEnded()) {
            connections.set(gateway, openConnection(gateway));
        }
        if (random.nextDouble() < HTTP_SHARE) {
            http.submitOperations(keys, gateway, connectionCount++);
        } else if (random.nextBoolean() && connections.get(gateway).canSend()) {
            submitDirectly(keys, connections.get(gateway));
        } else {
            submitThroughLibrary(keys);
        }
    }

    /** Returns the number of the first submission. */
    int submitThroughLibrary(int[] keys) {
        int gateway = random.nextInt(libraryClients.size());
        int firstSubmission = recording.addBatch(
                keys,
                retriesRefusals(gateway)
                        ? Recording.FIRST_RETRYING_CONNECTION - gateway
                        : Recording.LIBRARY_CONNECTION);
        if (random.nextInt(BATCHES_PER_MARK) == 0) {
            historyMarks.add(libraryClients.get(gateway).getHistoryMark());
        }
        batch.clear();
        for (int index = 0; index < keys.length; index++) {
            workload.fillOperation(keys[index], operation);
            batch.add(operation, (long) firstSubmission + index);
        }
        libraryClients.get(gateway).submitBatch(batch, recording);
        return firstSubmission;
    }

    /** Returns a sample of the marks that the library clients have had. */
    List<HistoryMark> listHistoryMarks() {
        return List.copyOf(historyMarks);
    }

    /** No result is recorded after this returns. */
    @Override
    public void close() {
        httpGateways.close();
        connections.forEach(DirectConnection::close);
        libraryClients.forEach(HexmoorClient::close);
    }

    private static boolean retriesRefusals(int gateway) {
        return gateway % 2 == 1;
    }

    private void submitDirectly(int[] keys, DirectConnection connection) {
        SubmitFrame.writeHeader(frame.clear(), recording.addBatch(keys, connection.getNumber()), timeoutMillis);
        for (int key : keys) {
            workload.fillOperation(key, operation);
            SubmitFrame.writeOperation(frame, operation);
        }
        connection.sendFrame(frame);
    }

    private DirectConnection openConnection(int gateway) {
        return new DirectConnection(
                connectionCount++, config, config.endpoints().get(gateway), tls, recording);
    }
}
