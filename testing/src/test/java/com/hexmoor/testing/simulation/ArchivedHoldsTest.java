package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds with one deadline, whose records are in different segments that only the archive has. */
class ArchivedHoldsTest {
    private static final long OLD_PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long NEW_PAYER = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final int HOLD_COUNT = 140;
    private static final long OLD_DURATION_NANOS = 90 * SECOND;

    private final HoldCluster cluster = new HoldCluster(HoldCluster.ARCHIVE_SETTINGS);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final long deadlineNanos = scheduler.getNowNanos() + OLD_DURATION_NANOS;
    private final List<ResolutionItem> oldPosts = new ArrayList<>();

    ArchivedHoldsTest() {
        for (int index = 0; index < HOLD_COUNT; index++) {
            oldPosts.addAll(cluster.commitHolds(OLD_PAYER, 1, deadlineNanos));
            cluster.commitPayments(100);
        }
        cluster.waitUntilArchived();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void slowArchiveExpiresAllAndDelaysNoNewHold(int callMillis) {
        archive.setCallNanos(callMillis * MILLISECOND);
        scheduler.runFor(deadlineNanos - scheduler.getNowNanos());

        cluster.requirePromptExpiry(NEW_PAYER);

        scheduler.runFor(2L * HOLD_COUNT * callMillis * MILLISECOND);
        assertThat(cluster.countOpenHolds(OLD_PAYER)).isZero();
    }

    @Test
    void outageDelaysOnlyTheArchivedHolds() {
        archive.setFailureProbability(1);
        scheduler.runFor(deadlineNanos - scheduler.getNowNanos() + SECOND);

        cluster.requirePromptExpiry(NEW_PAYER);
        assertThat(cluster.countOpenHolds(OLD_PAYER)).isEqualTo(HOLD_COUNT);

        archive.setFailureProbability(0);
        scheduler.runFor(10 * SECOND);
        assertThat(cluster.countOpenHolds(OLD_PAYER)).isZero();
    }

    @Test
    void lostSegmentsDelayOnlyTheirOwnHolds() {
        List<String> segments = archive.getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/history/") && key.endsWith(".segment"))
                .toList();
        segments.subList(segments.size() / 2, segments.size() / 2 + 3).forEach(archive.getObjects()::remove);

        scheduler.runFor(deadlineNanos - scheduler.getNowNanos() + 5 * SECOND);

        var openHolds = (Reply.Holds) cluster.admin.sendRequest(new Request.ListHolds(0, OLD_PAYER, 0, HOLD_COUNT));
        assertThat(openHolds.parts())
                .isNotEmpty()
                .map(part -> cluster.admin.sendRequest(new Request.ReadLog(part.holdPosition(), 1)))
                .hasOnlyElementsOfType(Reply.Failure.class);
    }

    @Test
    void outageFailsOnlyTheArchivedItemOfARequest() {
        archive.setFailureProbability(1);
        scheduler.runFor(5 * SECOND);
        ResolutionItem newPost =
                cluster.commitHolds(NEW_PAYER, 1, deadlineNanos).getFirst();

        var reply = (Reply.Resolutions)
                cluster.admin.sendRequest(new Request.ResolveHolds(List.of(oldPosts.getFirst(), newPost)));

        assertThat(reply.answers().getFirst())
                .isInstanceOfSatisfying(
                        ResolutionAnswer.Failed.class,
                        failed -> assertThat(failed.failure().code()).isEqualTo(ErrorCode.LEDGER_UNAVAILABLE));
        assertThat(reply.answers().getLast())
                .isInstanceOfSatisfying(
                        ResolutionAnswer.Resolved.class,
                        resolved -> assertThat(resolved.isAsRequested()).isTrue());
    }

    @Test
    void requestForManyPositionsTakesTurnsAndEndsWithItsCaller() {
        var token = (Reply.CreatedToken)
                cluster.admin.sendRequest(new Request.CreateToken("sender", TokenRole.TRANSFER, List.of()));
        List<ResolutionItem> items = LongStream.rangeClosed(1, 1000)
                .mapToObj(index -> new ResolutionItem(0, 14 * index, 0, 0, false, 0))
                .toList();
        archive.setCallNanos(100 * MILLISECOND);
        var replies = new ArrayList<Reply>();
        new FrameConnection(cluster.context, cluster.getGatewayIndex(), token.secret())
                .sendRequest(new Request.ResolveHolds(items), 3000, replies::add);
        scheduler.runFor(500 * MILLISECOND);

        long startNanos = scheduler.getNowNanos();
        assertThat(cluster.admin.sendRequest(
                        new Request.ReadHold(0, oldPosts.getFirst().holdPosition())))
                .isInstanceOf(Reply.Hold.class);
        assertThat(scheduler.getNowNanos() - startNanos).isLessThan(2 * SECOND);
        assertThat(replies).isEmpty();

        scheduler.runFor(4 * SECOND);
        assertThat(replies).hasSize(1);
        var readKeys = new ArrayList<String>();
        archive.setReadListener(readKeys::add);
        scheduler.runFor(2 * SECOND);
        assertThat(readKeys).noneMatch(key -> key.endsWith(".segment"));
    }
}
