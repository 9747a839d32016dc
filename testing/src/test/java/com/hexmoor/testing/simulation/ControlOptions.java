package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes some generated operations block an account, override its state, or be wide. It has its own random source. */
final class ControlOptions implements UnaryOperator<LedgerOperation> {
    /** The name of a setting override, true or false, that replaces the draw of whether a run has these. */
    static final String ENABLED_OVERRIDE = "control_traffic";

    private static final double PROBABILITY = 0.3;

    /** A batch must fit in one message, and can have several such transfers. */
    private static final int MESSAGE_BYTES_PER_LEG = 64;

    private final RandomChoices random;
    private final boolean isEnabled;
    private final int maxLegCount;
    private final double overrideRate;
    private final double wideRate;

    ControlOptions(long seed, @Nullable String enabledOverride, int maxMessageBytes) {
        random = new RandomChoices(new SplittableRandom(~seed * 211).split());
        boolean isDrawn = random.drawChance(PROBABILITY);
        isEnabled = enabledOverride == null ? isDrawn : Boolean.parseBoolean(enabledOverride);
        maxLegCount = Math.min(Operation.MAX_WIDE_LEGS, maxMessageBytes / MESSAGE_BYTES_PER_LEG);
        overrideRate = random.source().nextDouble(0.5);
        wideRate = random.source().nextDouble(0.2);
    }

    @Override
    public LedgerOperation apply(LedgerOperation operation) {
        if (!isEnabled) {
            return operation;
        }
        return switch (operation) {
            case AccountUpdate update
            when update.state() == AccountState.FROZEN && random.drawChance(0.5) ->
                new AccountUpdate(
                        update.id(), update.ledger(), update.account(), update.overdraftLimit(), AccountState.BLOCKED);
            case AccountOpening opening
            when opening.state() == AccountState.FROZEN && random.drawChance(0.5) ->
                new AccountOpening(
                        opening.ledger(),
                        opening.account(),
                        opening.openingBalance(),
                        opening.overdraftLimit(),
                        AccountState.BLOCKED);
            case Transfer transfer ->
                (random.drawChance(wideRate) ? widenTransfer(transfer) : transfer)
                        .withOverride(random.drawChance(overrideRate));
            default -> operation;
        };
    }

    /** Moves all legs and conditions to one ledger, behind legs on the funded accounts. */
    private Transfer widenTransfer(Transfer transfer) {
        String ledger = transfer.legs().getFirst().ledger();
        long legCount =
                random.drawChance(0.1) ? maxLegCount : random.drawInt(Operation.MAX_LEGS + 2, Operation.MAX_LEGS + 10);
        var legs = new ArrayList<Leg>();
        while (legs.size() + 2 + transfer.legs().size() <= legCount) {
            List<Long> pair = random.shuffleElements(AccountUniverse.FUNDED_ACCOUNTS);
            legs.add(new Leg(ledger, pair.getFirst(), -1));
            legs.add(new Leg(ledger, pair.getLast(), 1));
        }
        transfer.legs().forEach(leg -> legs.add(new Leg(ledger, leg.account(), leg.amount())));
        List<Condition> conditions = transfer.conditions().stream()
                .map(condition ->
                        new Condition(ledger, condition.account(), condition.minBalance(), condition.maxBalance()))
                .toList();
        return new Transfer(transfer.id(), legs, conditions, transfer.reference(), transfer.expiresAt())
                .withData(transfer.data());
    }
}
