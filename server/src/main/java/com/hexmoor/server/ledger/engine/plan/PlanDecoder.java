package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.rules.IdKeys;

/** Fills a plan with the ids and checks of its operations. {@link OrdinaryTransfers} takes nearly all of them. */
final class PlanDecoder {
    private final Plan plan;
    private final String ledgerCode;
    private final Operation decoded = new Operation();

    PlanDecoder(Plan plan, String ledgerCode) {
        this.plan = plan;
        this.ledgerCode = ledgerCode;
    }

    void decodeOperations() {
        for (int operation = 0; operation < plan.operationCount; operation++) {
            if (!OrdinaryTransfers.tryDecode(plan, operation)) {
                decodeOperation(operation);
            }
        }
        plan.hashIds();
    }

    /** Decodes an operation of any kind. */
    void decodeOperation(int operation) {
        ByteReader reader = plan.wrapPayload(operation, new ByteReader(plan.input.bytes));
        long principal = RecordPayload.decodeOperation(reader, decoded);
        plan.setId(operation, IdKeys.getSpace(principal, decoded), decoded.idHigh, IdKeys.getLow(decoded));
        int firstCheck = plan.getCheckStart(operation);
        plan.reserveChecks(firstCheck + Math.max(1, decoded.legCount + decoded.conditionCount));
        int checkLimit = planBalanceChecks(firstCheck);
        if (decoded.opensAccount()) {
            checkLimit = planAccountCheck(checkLimit, PlanChecks.OPEN, decoded.openingBalance);
        } else if (decoded.updatesAccount()) {
            checkLimit = planAccountCheck(checkLimit, PlanChecks.UPDATE, 0);
        } else if (decoded.createsLedger()) {
            checkLedgerCreation();
        }
        byte route = Plan.DIRECT;
        int idRank = 0;
        if (decoded.participantCount > 1) {
            plan.packedParticipants[operation] =
                    Decision.packParticipants(decoded.participants, 0, decoded.participantCount);
            route = Plan.REMOTE;
            idRank = decoded.findParticipant(plan.ledger);
        }
        int flags =
                plan.getExpiryFlag(operation, decoded.expiresAtMicros) | (decoded.opensAccount() ? Plan.OPEN_FLAG : 0);
        plan.describeOperation(operation, OperationCodec.getShape(decoded), idRank, flags, route, checkLimit);
    }

    /** Adds the checks from checkIndex on, and returns the index after them. */
    private int planBalanceChecks(int checkIndex) {
        int next = checkIndex;
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == plan.ledger) {
                int rank = Rank.FIRST_CONDITION + condition;
                plan.checks.setCheck(next, PlanChecks.CONDITION, rank, decoded.conditionAccounts[condition], 0);
                plan.checks.setParameters(
                        next++, decoded.conditionMinimums[condition], decoded.conditionMaximums[condition]);
            }
        }
        for (int leg = 0, firstLegIndex = next; leg < decoded.legCount; leg++) {
            if (decoded.legLedgers[leg] == plan.ledger) {
                planLeg(leg, firstLegIndex, next++);
            }
        }
        return next;
    }

    private void planLeg(int leg, int firstLegIndex, int checkIndex) {
        PlanChecks checks = plan.checks;
        long account = decoded.legAccounts[leg];
        int earlier = checks.findAccount(account, firstLegIndex, checkIndex);
        if (earlier < 0) {
            checks.setCheck(checkIndex, PlanChecks.LEG, Rank.FIRST_LEG + leg, account, decoded.legAmounts[leg]);
        } else {
            checks.netLeg(checkIndex, Rank.FIRST_LEG + leg, earlier, decoded.legAmounts[leg]);
        }
    }

    private int planAccountCheck(int checkIndex, int kind, long amount) {
        plan.hasOnlyTransfers = false;
        plan.checks.setCheck(checkIndex, kind, Rank.ACCOUNT, decoded.account, amount);
        plan.checks.setParameters(checkIndex, decoded.overdraftLimit, decoded.state);
        return checkIndex + 1;
    }

    private void checkLedgerCreation() {
        plan.hasOnlyTransfers = false;
        String createdCode = decoded.getText();
        if (!createdCode.equals(ledgerCode)) {
            throw new IllegalStateException("the log created ledger index=%d as %s, but the configuration names it %s"
                    .formatted(plan.ledger, createdCode, ledgerCode));
        }
    }
}
