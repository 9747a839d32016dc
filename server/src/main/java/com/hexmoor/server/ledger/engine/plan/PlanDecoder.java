package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.HoldChange;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Fills a plan with the ids and checks of its operations. {@link OrdinaryTransfers} takes nearly all of them. */
final class PlanDecoder {
    private final Plan plan;
    private final Operation decoded = new Operation();

    PlanDecoder(Plan plan) {
        this.plan = plan;
    }

    void decodeOperations(LedgerIdentity ledger) {
        for (int operation = 0; operation < plan.operationCount; operation++) {
            if (!OrdinaryTransfers.tryDecode(plan, operation)) {
                decodeOperation(operation, ledger.code());
            }
        }
        plan.hashIds(ledger.idHasher());
    }

    /** Decodes an operation of any kind. */
    void decodeOperation(int operation, String ledgerCode) {
        ByteReader reader = plan.wrapPayload(operation, new ByteReader(plan.input.bytes));
        long principal = RecordPayload.decodeOperation(reader, decoded);
        decoded.applyBatchTime(plan.getTimeMillis(operation));
        plan.setId(operation, IdKeys.getSpace(principal, decoded), IdKeys.getHigh(decoded), IdKeys.getLow(decoded));
        int firstCheck = plan.getCheckStart(operation);
        plan.reserveChecks(firstCheck + Math.max(1, decoded.legCount + decoded.conditionCount));
        int checkLimit = planBalanceChecks(firstCheck);
        if (decoded.getHoldEffect() != HoldEffect.NONE) {
            int resolutionKind = RecordPayload.hasHoldCheck(reader)
                    ? PlanChecks.RESOLUTION_LEG
                    : PlanChecks.UNCHECKED_RESOLUTION_LEG;
            int kind = decoded.resolvesHold() ? resolutionKind : PlanChecks.HOLD_LEG;
            convertToHoldLegs(firstCheck, checkLimit, kind, plan.getPosition(operation), principal);
        }
        for (int check = firstCheck; decoded.overridesState && check < checkLimit; check++) {
            plan.checks.markOverriding(check);
        }
        if (decoded.opensAccount()) {
            checkLimit = planAccountCheck(checkLimit, PlanChecks.OPEN, decoded.openingBalance);
        } else if (decoded.updatesAccount()) {
            checkLimit = planAccountCheck(checkLimit, PlanChecks.UPDATE, 0);
        } else if (decoded.createsLedger()) {
            checkLedgerCreation(ledgerCode);
        }
        byte route = Plan.DIRECT;
        int idRank = 0;
        if (decoded.participantCount > 1) {
            plan.packedParticipants[operation] =
                    Decision.packParticipants(decoded.participants, 0, decoded.participantCount);
            route = Plan.REMOTE;
            idRank = decoded.findParticipant(plan.ledger);
        }
        int flags = plan.getExpiryFlag(operation, decoded.getDeadlineMicros())
                | (decoded.opensAccount() ? Plan.OPEN_FLAG : 0);
        plan.describeOperation(operation, OperationCodec.getShape(decoded), idRank, flags, route, checkLimit);
    }

    /** Adds the checks from checkIndex on, and returns the index after them. */
    private int planBalanceChecks(int checkIndex) {
        int next = checkIndex;
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == plan.ledger) {
                int rank = Rank.getConditionRank(condition, decoded.isWide());
                plan.checks.setCheck(next, PlanChecks.CONDITION, rank, decoded.conditionAccounts[condition], 0);
                plan.checks.setParameters(
                        next++, decoded.conditionMinimums[condition], decoded.conditionMaximums[condition]);
            }
        }
        // A search of the earlier legs would be quadratic in a wide transfer.
        Map<Long, Integer> checksByAccount = decoded.isWide() ? new HashMap<>() : null;
        for (int leg = 0, firstLegIndex = next; leg < decoded.legCount; leg++) {
            if (decoded.legLedgers[leg] == plan.ledger) {
                long account = decoded.legAccounts[leg];
                int earlier = checksByAccount == null
                        ? plan.checks.findAccount(account, firstLegIndex, next)
                        : Objects.requireNonNullElse(checksByAccount.putIfAbsent(account, next), -1);
                planLeg(leg, earlier, next++);
            }
        }
        return next;
    }

    /** earlier is the check of the first leg on the same account, or -1. */
    private void planLeg(int leg, int earlier, int checkIndex) {
        PlanChecks checks = plan.checks;
        long account = decoded.legAccounts[leg];
        if (earlier < 0) {
            checks.setCheck(checkIndex, PlanChecks.LEG, Rank.getLegRank(leg), account, decoded.getAvailableChange(leg));
        } else {
            checks.netLeg(checkIndex, Rank.getLegRank(leg), earlier, decoded.getAvailableChange(leg));
        }
    }

    private void convertToHoldLegs(int firstCheck, int checkLimit, int kind, long position, long principal) {
        PlanChecks checks = plan.checks;
        for (int check = firstCheck; check < checkLimit; check++) {
            if (checks.getKind(check) == PlanChecks.LEG) {
                int rank = checks.getRank(check);
                HoldChange change = HoldChange.createForLeg(decoded, rank - Rank.FIRST_LEG, position, principal);
                checks.setHoldLeg(check, kind, rank, checks.accounts[check], checks.amounts[check], change);
            }
        }
    }

    private int planAccountCheck(int checkIndex, int kind, long amount) {
        plan.hasOnlyTransfers = false;
        plan.checks.setCheck(checkIndex, kind, Rank.ACCOUNT, decoded.account, amount);
        plan.checks.setParameters(checkIndex, decoded.overdraftLimit, decoded.state);
        return checkIndex + 1;
    }

    private void checkLedgerCreation(String ledgerCode) {
        plan.hasOnlyTransfers = false;
        String createdCode = decoded.getText();
        if (!createdCode.equals(ledgerCode)) {
            throw new IllegalStateException("the log created ledger index=%d as %s, but the configuration names it %s"
                    .formatted(plan.ledger, createdCode, ledgerCode));
        }
    }
}
