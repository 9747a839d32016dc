package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldTerms;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the scopes of principals and the approvals that they issued, and checks that these authorize each debit and condition in the
 * published order. It shares no code with the gateway. A principal without a recorded scope is unscoped. Thread-safe.
 */
public final class AuthorizationHistory {
    private static final String PROMISE = "each debit is authorized";

    private record Approval(String approver, String issuerId, ApprovalTerms terms) {}

    private final Map<String, Set<AccountKey>> scopesByPrincipal = new HashMap<>();

    /** By the id of the transfer that was sent with them. */
    private final Map<TransferId, List<Approval>> approvalsByTransfer = new HashMap<>();

    /** The last position that may use an issuer's approvals. */
    private final Map<String, Long> endPositionsByIssuer = new HashMap<>();

    public synchronized void recordScope(String principal, Set<AccountKey> accounts) {
        scopesByPrincipal.put(principal, Set.copyOf(accounts));
    }

    /** Call before sending the transfer with id and an approval of terms. issuerId names the approvals that end together. */
    public synchronized void recordApproval(TransferId id, String approver, String issuerId, ApprovalTerms terms) {
        approvalsByTransfer.computeIfAbsent(id, _ -> new ArrayList<>()).add(new Approval(approver, issuerId, terms));
    }

    /** Records that the approvals of issuerId had ended when the log was at most at position. */
    public synchronized void recordEnd(String issuerId, long position) {
        endPositionsByIssuer.merge(issuerId, position, Math::min);
    }

    /** Omits the ends, because a log that continues a prefix of this one may lack them. */
    synchronized AuthorizationHistory createContinuation() {
        var continuation = new AuthorizationHistory();
        continuation.scopesByPrincipal.putAll(scopesByPrincipal);
        approvalsByTransfer.forEach(
                (id, approvals) -> continuation.approvalsByTransfer.put(id, new ArrayList<>(approvals)));
        return continuation;
    }

    /** Throws {@link PromiseViolation} unless entry is authorized, whatever its result. */
    public synchronized void checkEntry(LogEntry entry) {
        Hold hold = entry.submittedOperation() instanceof Hold submitted ? submitted : null;
        if (!((hold == null ? entry.submittedOperation() : hold.transfer()) instanceof Transfer transfer)) {
            return;
        }
        List<Approval> approvals = approvalsByTransfer.getOrDefault(transfer.id(), List.of()).stream()
                .filter(approval -> entry.approvedBy().contains(approval.approver)
                        && entry.position() <= endPositionsByIssuer.getOrDefault(approval.issuerId, Long.MAX_VALUE)
                        && allowsHold(approval.terms.hold(), entry.principal(), hold)
                        && allowsTransfer(approval.terms, entry.principal(), transfer))
                .toList();
        Supplier<String> describeEntry =
                () -> entry + " with " + approvalsByTransfer.get(transfer.id()) + " and ends " + endPositionsByIssuer;
        for (String approver : entry.approvedBy()) {
            require(
                    approvals.stream().anyMatch(approval -> approval.approver.equals(approver)),
                    "an approval moves only its terms",
                    describeEntry);
        }
        for (Leg leg : transfer.legs()) {
            var account = new AccountKey(leg.ledger(), leg.account());
            require(
                    leg.amount() > 0
                            || isInScope(entry.principal(), account)
                            || approvals.stream()
                                    .anyMatch(approval -> isInScope(approval.approver, account)
                                            && approval.terms.legs().stream()
                                                    .anyMatch(term -> term.amount() < 0 && isSameAccount(term, leg))),
                    PROMISE,
                    describeEntry);
        }
        for (Condition condition : transfer.conditions()) {
            var account = new AccountKey(condition.ledger(), condition.account());
            require(
                    isInScope(entry.principal(), account)
                            || approvals.stream()
                                    .anyMatch(approval -> isInScope(approval.approver, account)
                                            && approval.terms.conditions().contains(condition)),
                    PROMISE,
                    describeEntry);
        }
    }

    /** Returns entry as its submitter must see it. Under a quote, no failure is named from the first account on that another member's debit has. */
    public synchronized LogEntry createSubmittersView(LogEntry entry) {
        Result result = entry.result();
        LedgerOperation operation = entry.operation() instanceof Hold hold ? hold.transfer() : entry.operation();
        if (entry.approvedBy().isEmpty()
                || !(operation instanceof Transfer transfer)
                || approvalsByTransfer.getOrDefault(transfer.id(), List.of()).stream()
                        .noneMatch(approval -> approval.terms.reusable())) {
            return entry;
        }
        boolean isWithheld = transfer.legs().stream()
                .limit(result.condition() >= 0 ? Long.MAX_VALUE : result.leg() + 1)
                .anyMatch(leg -> !isInScope(entry.principal(), new AccountKey(leg.ledger(), leg.account()))
                        && transfer.legs().stream().anyMatch(debit -> debit.amount() < 0 && isSameAccount(debit, leg)));
        var withheld = new Result(
                result.id(), ResultCode.REASON_WITHHELD, result.position(), result.time(), -1, -1, false, null);
        return isWithheld ? new LogEntry(entry.principal(), entry.operation(), withheld, 0, entry.approvedBy()) : entry;
    }

    private boolean isInScope(String principal, AccountKey account) {
        Set<AccountKey> scope = scopesByPrincipal.get(principal);
        return scope == null || scope.contains(account);
    }

    private static boolean allowsHold(@Nullable HoldTerms terms, String submitter, @Nullable Hold hold) {
        if (terms == null || hold == null) {
            return terms == null && hold == null;
        }
        return !hold.until().isAfter(terms.until())
                && Objects.requireNonNullElse(hold.resolver(), submitter)
                        .equals(Objects.requireNonNullElse(terms.resolver(), submitter));
    }

    private static boolean allowsTransfer(ApprovalTerms terms, String submitter, Transfer transfer) {
        if (!terms.submitter().equals(submitter)
                || transfer.expiresAt() == null
                || transfer.expiresAt().isAfter(terms.expiresAt())
                || !transfer.conditions().containsAll(terms.conditions())) {
            return false;
        }
        if (!terms.reusable()) {
            return transfer.id().equals(terms.transferId())
                    && terms.legs().stream()
                            .allMatch(term -> sumLegs(transfer, term).equals(BigInteger.valueOf(term.amount())));
        }
        Leg debit = terms.legs().stream()
                .filter(term -> term.amount() < 0)
                .findFirst()
                .orElseThrow();
        BigInteger quotedSize = BigInteger.valueOf(debit.amount()).negate();
        BigInteger size = sumLegs(transfer, debit).negate();
        return size.signum() > 0
                && size.compareTo(quotedSize) <= 0
                && terms.legs().stream()
                        .allMatch(term -> sumLegs(transfer, term)
                                        .multiply(quotedSize)
                                        .compareTo(size.multiply(BigInteger.valueOf(term.amount())))
                                >= 0);
    }

    private static BigInteger sumLegs(Transfer transfer, Leg term) {
        return transfer.legs().stream()
                .filter(leg -> isSameAccount(leg, term))
                .map(leg -> BigInteger.valueOf(leg.amount()))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static boolean isSameAccount(Leg first, Leg second) {
        return first.ledger().equals(second.ledger()) && first.account() == second.account();
    }
}
