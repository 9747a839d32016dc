package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.testing.history.EventStream;
import com.hexmoor.testing.history.ExchangeGenerator;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Readers with random scopes, who follow their events through random gateways. The history checker checks their pages. */
final class EventTraffic {
    /** The name of a setting override, true or false, that replaces the draw of whether a run has readers. */
    static final String ENABLED_OVERRIDE = "event_traffic";

    private static final double PROBABILITY = 0.3;
    private static final int MAX_FINAL_LIMIT = 1000;

    private final SimulationContext context;
    private final Workload workload;
    private final ApprovalTraffic approvals;
    private final RandomChoices random;
    private final boolean isEnabled;
    private int unfinishedCount;
    private boolean isFinishing;

    /** It has its own random source, so that a run without events is unchanged. */
    EventTraffic(
            SimulationContext context,
            Workload workload,
            ApprovalTraffic approvals,
            long seed,
            @Nullable String enabledOverride) {
        this.context = context;
        this.workload = workload;
        this.approvals = approvals;
        random = new RandomChoices(new SplittableRandom(~seed * 37).split());
        boolean isDrawn = random.drawChance(PROBABILITY);
        isEnabled = enabledOverride == null ? isDrawn : Boolean.parseBoolean(enabledOverride);
    }

    /** Returns limits at which readers fall behind the ring, and share the memory for their history. */
    static Map<String, String> drawSettings(long seed) {
        var random = new RandomChoices(new SplittableRandom(~seed * 41).split());
        return Map.of(
                "gateway_event_ring_bytes", Long.toString(random.drawLogUniform(100, 1 << 20)),
                "gateway_event_reader_bytes", Long.toString(random.drawLogUniform(256 << 10, 8 << 20)));
    }

    void scheduleIfDrawn(long durationNanos) {
        unfinishedCount = isEnabled ? random.drawInt(1, 6) : 0;
        for (int index = 0; index < unfinishedCount; index++) {
            context.getScheduler().schedule(random.drawLogUniform(1, durationNanos), this::startReader);
        }
    }

    /** On a healed cluster, lets every reader catch up. */
    void requireFinished() {
        isFinishing = true;
        context.requireProgress(
                "readers of events catch up",
                60 * SECOND,
                () -> unfinishedCount == 0,
                () -> "unfinishedCount=" + unfinishedCount);
    }

    private void startReader() {
        int maxLimit = (int) random.drawLogUniform(1, 300);
        long maxPauseNanos = random.drawLogUniform(1, 2000) * MILLISECOND;
        EventReader.createReader(
                context, workload.getAdmin(), drawReader(), reader -> readPages(reader, maxLimit, maxPauseNanos));
    }

    private EventStream.Reader drawReader() {
        AccountUniverse accounts = workload.getAccounts();
        String principal = random.pickElement(List.of(
                "admin",
                "member",
                "payee",
                ExchangeGenerator.PAYER,
                ExchangeGenerator.MAKER,
                HoldTraffic.PAYER,
                HoldTraffic.PAYEE));
        var scope = new ArrayList<AccountRange>();
        if (principal.equals(ExchangeGenerator.PAYER) || principal.equals(ExchangeGenerator.MAKER)) {
            approvals
                    .listAccounts(principal)
                    .forEach(key -> scope.add(new AccountRange(key.ledger(), key.account(), key.account())));
        } else if (principal.equals(HoldTraffic.PAYER) || principal.equals(HoldTraffic.PAYEE)) {
            // The last choice is an account that no hold has.
            long account = HoldTraffic.FIRST_ACCOUNT + random.drawInt(0, HoldTraffic.ACCOUNT_COUNT);
            scope.add(new AccountRange(
                    random.drawChance(0.5) ? "*" : accounts.drawLedger(), account, account + random.drawInt(0, 2)));
        } else {
            for (int remaining = random.drawInt(0, 5); remaining > 0; remaining--) {
                long account = accounts.drawAccount();
                long otherAccount = random.drawChance(0.5) ? account : accounts.drawAccount();
                scope.add(new AccountRange(
                        random.drawChance(0.3) ? "*" : accounts.drawLedger(),
                        Math.min(account, otherAccount),
                        Math.max(account, otherAccount)));
            }
        }
        return new EventStream.Reader(
                principal,
                random.pickElement(List.of(TokenRole.READ, TokenRole.TRANSFER, TokenRole.ADMIN)),
                scope,
                random.drawChance(0.5)
                        ? 0
                        : random.source().nextLong(context.getHistory().getObservedPosition() + 2),
                random.drawChance(0.7) ? List.of() : List.of(accounts.drawLedger(), accounts.drawLedger()));
    }

    private void readPages(EventReader reader, int maxLimit, long maxPauseNanos) {
        boolean isFinal = isFinishing;
        int gateway = random.pickElement(context.getCluster().getConfig().findNodes(Role.GATEWAY))
                .index();
        int limit = random.drawInt(1, isFinal ? MAX_FINAL_LIMIT : maxLimit);
        int waitMillis = isFinal || random.drawChance(0.3) ? 0 : (int) random.drawLogUniform(1, 3000);
        reader.readPage(gateway, limit, waitMillis, reply -> {
            PromiseViolation.require(
                    !(reply instanceof Reply.Failure failure) || failure.code().isRetryable(),
                    "a valid read of events is accepted",
                    () -> String.valueOf(reply));
            if (isFinal && reply instanceof Reply.Events page && page.isCaughtUp()) {
                reader.closeConnections();
                unfinishedCount--;
                return;
            }
            boolean hasEvents =
                    reply instanceof Reply.Events page && page.page().getRecordCount() > 0;
            long pauseNanos =
                    (hasEvents ? 0 : 20 * MILLISECOND) + (isFinal ? 0 : random.drawLogUniform(1, maxPauseNanos));
            context.getScheduler().schedule(pauseNanos, () -> readPages(reader, maxLimit, maxPauseNanos));
        });
    }
}
