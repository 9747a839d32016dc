package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.testing.history.PromiseViolation;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts a cluster under recorded load while the caller injects faults, and then checks the record. */
public final class Audit implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

    private static final int RESTORED_READ_SECONDS = 3;

    /**
     * The load and the timeouts of an audit.
     *
     * @param rate operations a second
     * @param readRate reads a second
     * @param customerBalance the opening balance of a customer; the mean amount is 10,000
     * @param callTimeout the deadline of each submission and read
     * @param recoveryTimeout how long each step of the check waits for the cluster
     * @param upgradeTime until this time of the load, the cluster may run release 1.0.0
     */
    public record Options(
            int rate,
            int readRate,
            long accountCount,
            long customerBalance,
            Duration callTimeout,
            Duration recoveryTimeout,
            Duration upgradeTime) {
        public Options {
            if (rate < 1 || readRate < 0) {
                throw new IllegalArgumentException(
                        "rate=" + rate + " must be positive, and readRate=" + readRate + " not negative");
            }
        }
    }

    private final Options options;
    private final PrintWriter diagnostics;
    private final HexmoorClient client;
    private final AuditWorkload workload;
    private final Recording recording = new Recording();
    private final RestoreChecker restore = new RestoreChecker();
    private final long startMillis;
    private final Submitter submitter;
    private final ReadSender reader;
    private final LoadGenerator load;
    private final CompletableFuture<Void> loadEnd;
    private final ClientConfig config;
    private final long firstPosition;
    private final List<MemberLoad> memberLoads = new ArrayList<>();
    private @Nullable AccessLoad access;

    /** Opens the accounts and starts the load. Every gateway must be reachable. */
    public Audit(ClientConfig config, Options options, PrintWriter diagnostics) {
        this.config = config;
        this.options = options;
        this.diagnostics = diagnostics;
        client = HexmoorClient.connect(config, ClientOptions.DEFAULTS.withTimeout(CONNECT_TIMEOUT));
        workload = new AuditWorkload(
                client.getLedgers().getCodes().size(),
                options.accountCount(),
                options.customerBalance(),
                new SplittableRandom().nextLong(),
                options.upgradeTime().isZero());
        AccountSetup.openAccounts(client, workload);
        firstPosition = client.getHighestPosition();
        ClientOptions callOptions = getCallOptions();
        submitter = new Submitter(config, callOptions, workload, recording);
        startMillis = System.currentTimeMillis();
        reader = new ReadSender(config, callOptions, workload, recording, startMillis, options.upgradeTime());
        load = new LoadGenerator(options, submitter, reader, recording, diagnostics);
        loadEnd = CompletableFuture.runAsync(
                load, task -> Thread.ofPlatform().name("audit-load").daemon().start(task));
    }

    /** Adds exchanges under approvals to the load. They need release 3.0.0, and {@link #finish} revokes one of their tokens. */
    public void startApprovals() {
        memberLoads.add(new ApprovalLoad(client, config, getCallOptions()));
    }

    /** Adds scoped tokens that follow their events. They need release 3.0.0. */
    public void startEvents() {
        memberLoads.add(new EventFollowers(client, config, getCallOptions(), workload));
    }

    /** Adds a member_admin, and net settlements by its expiring tokens. They need release 3.0.0. */
    public void startDelegation() {
        memberLoads.add(new DelegationLoad(client, config, getCallOptions()));
    }

    /** Adds scoped tokens that are created, used and revoked. They need release 3.0.0. */
    public void startAccess() {
        access = new AccessLoad(client, config, getCallOptions());
        memberLoads.add(access);
    }

    /** Adds holds, their resolutions and reads of their accounts to the load. They need release 3.0.0. */
    public void startHolds() {
        var holds = new HoldLoad(client, config, getCallOptions(), recording::getSeenPosition);
        memberLoads.add(holds);
        reader.setHoldAccounts(holds.listAccounts().stream()
                .map(key -> new Request.AccountKey(client.getLedgers().getIndex(key.ledger()), key.account()))
                .toList());
    }

    public long getAcknowledgedCount() {
        return recording.getAcknowledgedCount();
    }

    /** Returns the highest position that any client has seen. */
    public long getSeenPosition() {
        return recording.getSeenPosition();
    }

    /** Stops the load, waits for the cluster to recover, and checks every promise. */
    public AuditReport finish() {
        stopLoad();
        AuditReport report = new AuditReport();
        report.addNote(load.describeLongestGap());
        new FinalRetries(options, submitter, recording, diagnostics)
                .retryUntilFinal(FinalRetries.selectKeys(recording), report);
        submitter.close();
        reader.close();
        checkMemberLoads(report);
        report.addNote(recording.describeCounts());
        recording.reportCalls(report);
        new FinalCheck(client, options.recoveryTimeout(), report, diagnostics)
                .checkRecording(recording, workload, restore::acceptOriginal);
        return report;
    }

    /**
     * Checks an unused cluster that was restored from the audited one; call it after {@link #finish}. It first retries
     * earlier operations, which shows an id that the restore lost or kept from beyond its position, and sends reads.
     */
    public AuditReport checkRestoredCluster(ClientConfig restoredConfig) {
        AuditReport report = new AuditReport();
        ClientOptions callOptions = getCallOptions();
        try (var restored = HexmoorClient.connect(restoredConfig, callOptions.withTimeout(CONNECT_TIMEOUT))) {
            long startPosition = HexmoorClient.await(restored.readPosition());
            Recording calls = recordRestoredCalls(restoredConfig, callOptions, report);
            restore.expectResults(calls, workload);
            new FinalCheck(restored, options.recoveryTimeout(), report, diagnostics)
                    .checkRestore(calls, restore, startPosition);
            long restoredPosition = restore.getRestoredPosition();
            report.addNote("restored position=" + restoredPosition + " of " + recording.getSeenPosition());
            if (access != null) {
                access.checkRestoredTokens(restored, restoredPosition, report);
            }
            RestoreChecker.checkMarks(submitter.listHistoryMarks(), restoredPosition, restored::checkHistory, report);
        }
        return report;
    }

    @Override
    public void close() {
        try (client;
                submitter;
                reader) {
            stopLoad();
            memberLoads.forEach(MemberLoad::close);
        }
    }

    private ClientOptions getCallOptions() {
        return ClientOptions.DEFAULTS.withTimeout(options.callTimeout());
    }

    private void checkMemberLoads(AuditReport report) {
        var finishedLoads = new ArrayList<MemberLoad>();
        for (MemberLoad member : memberLoads) {
            runCheck(member.getPromise(), report, () -> {
                member.finishCalls(report, options.recoveryTimeout());
                finishedLoads.add(member);
            });
        }
        if (!finishedLoads.isEmpty()) {
            runCheck(Promise.STABLE_RECORDS, report, () -> {
                List<LogEntry> log = MemberLoad.readEntries(client, firstPosition);
                finishedLoads.forEach(
                        member -> runCheck(member.getPromise(), report, () -> member.checkLog(log, report)));
            });
        }
    }

    private void runCheck(Promise promise, AuditReport report, Runnable check) {
        diagnostics
                .printf("%tT checking %s%n", LocalTime.now(ZoneOffset.UTC), promise)
                .flush();
        try {
            check.run();
        } catch (PromiseViolation | RuntimeException e) {
            report.addFailure(promise, e);
        }
    }

    private void stopLoad() {
        memberLoads.forEach(MemberLoad::requestStop);
        load.requestStop();
        loadEnd.join();
    }

    private Recording recordRestoredCalls(ClientConfig config, ClientOptions callOptions, AuditReport report) {
        Recording calls = new Recording();
        try (var retrySubmitter = new Submitter(config, callOptions, workload, calls);
                var restoredReader = new ReadSender(config, callOptions, workload, calls, startMillis, Duration.ZERO)) {
            new FinalRetries(options, retrySubmitter, calls, diagnostics)
                    .retryUntilFinal(FinalRetries.selectKeys(recording), report);
            restoredReader.sendReadsAndWait(RESTORED_READ_SECONDS * options.readRate());
        }
        report.addNote(calls.describeCounts());
        calls.reportCalls(report);
        return calls;
    }
}
