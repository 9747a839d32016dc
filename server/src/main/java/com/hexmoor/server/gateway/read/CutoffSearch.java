package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.Query;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last position through endPosition whose time is at most timeMillis. A history has only its own ledger's times, so that is
 * the highest answer of all ledgers. Without some, the others' answer is exact if one of them has the next position; if none has, a
 * sequencer searches its log.
 */
record CutoffSearch(
        long endPosition,
        long timeMillis,
        LedgerSender ledgerSender,
        BiConsumer<Query.LogPositionAt, Consumer<Reply>> sequencerSender,
        Consumer<Reply> onReply) {
    interface LedgerSender {
        void sendQuery(List<Integer> ledgers, Query query, Consumer<Reply> onFailure, Consumer<List<Reply>> onAnswers);
    }

    void startSearch(List<Integer> ledgers, @Nullable ClusterHealth health) {
        var lostLedgers = new BitSet();
        for (int ledger = 0; health != null && ledger < health.ledgers().size(); ledger++) {
            lostLedgers.set(ledger, !health.ledgers().get(ledger).available());
        }
        List<Integer> liveLedgers =
                ledgers.stream().filter(ledger -> !lostLedgers.get(ledger)).toList();
        // An unavailable ledger may still have a replica that answers. If not, its failure names the cause.
        Runnable askAll = () -> askLedgers(ledgers, 0, this::sendPosition);
        if (lostLedgers.isEmpty() || liveLedgers.isEmpty()) {
            askAll.run();
        } else {
            askLedgers(liveLedgers, 0, position -> confirmPosition(position, liveLedgers, lostLedgers, askAll));
        }
    }

    private void confirmPosition(long position, List<Integer> liveLedgers, BitSet lostLedgers, Runnable onUnknown) {
        // Correct replicas can differ on a probe past endPosition.
        if (position == endPosition) {
            sendPosition(position);
            return;
        }
        askLedgers(liveLedgers, position + 1, probeAnswer -> {
            if (probeAnswer > position) {
                sendPosition(position);
                return;
            }
            sequencerSender.accept(new Query.LogPositionAt(endPosition, timeMillis, position, lostLedgers), reply -> {
                if (reply instanceof Reply.Position) {
                    onReply.accept(reply);
                } else {
                    onUnknown.run();
                }
            });
        });
    }

    private void askLedgers(List<Integer> ledgers, long probedPosition, LongConsumer onHighest) {
        ledgerSender.sendQuery(
                ledgers,
                new Query.PositionAt(endPosition, timeMillis, probedPosition),
                onReply,
                replies -> onHighest.accept(replies.stream()
                        .mapToLong(reply -> ((Reply.Position) reply).position())
                        .max()
                        .orElseThrow()));
    }

    private void sendPosition(long position) {
        onReply.accept(new Reply.Position(position));
    }
}
