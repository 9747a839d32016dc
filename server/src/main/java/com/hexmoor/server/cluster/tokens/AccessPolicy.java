package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides what a token's role and scope allow. Each check returns the refusal, or null. */
public final class AccessPolicy {
    public static final Reply.Failure SYSTEM_ONLY =
            createForbidden("only the cluster submits this kind of operation, as its configuration requires");

    /** A larger credit would reveal the payee's balance, by whether it is rejected with balance_overflow. */
    private static final long MAX_CREDIT_OUTSIDE_SCOPE = 1_000_000_000_000_000_000L;

    private static final BitSet NO_APPROVED_CHECKS = new BitSet();

    private final List<String> ledgerCodes;

    public AccessPolicy(List<String> ledgerCodes) {
        this.ledgerCodes = ledgerCodes;
    }

    /** Checks a valid operation. */
    public Reply.@Nullable Failure checkOperation(Token token, Operation operation) {
        return checkOperation(token, operation, NO_APPROVED_CHECKS);
    }

    /** approvedChecks has the legs and conditions that approvals authorize, numbered as in {@code RecordPayload}. */
    public Reply.@Nullable Failure checkOperation(Token token, Operation operation, BitSet approvedChecks) {
        Reply.Failure refusal = switch (operation.getRequiredPrivilege()) {
            case TRANSFER -> checkRole(token, TokenRole.TRANSFER);
            case ADMIN -> checkAdministration(token, operation);
            case SYSTEM -> SYSTEM_ONLY;
        };
        if (refusal == null && operation.overridesState && checkUnscopedAdmin(token) != null) {
            return createForbidden("override needs an unscoped admin token");
        }
        if (refusal != null || token.scope().isUnrestricted()) {
            return refusal;
        }
        refusal = checkScope(token, operation, approvedChecks);
        return refusal != null ? refusal : checkCredits(token, operation);
    }

    private static Reply.@Nullable Failure checkAdministration(Token token, Operation operation) {
        if (token.role() != TokenRole.MEMBER_ADMIN || !operation.opensAccount()) {
            return checkRole(token, TokenRole.ADMIN);
        }
        return operation.openingBalance == 0 && operation.overdraftLimit == 0 && operation.state == Operation.STATE_OPEN
                ? null
                : createForbidden("the role member_admin cannot set an opening_balance, an overdraft_limit or a state");
    }

    /** Returns whether caller, which may manage tokens, may list and revoke other. */
    public static boolean mayManage(Token caller, Token other) {
        if (other.isApprovalKey() || caller.role() != TokenRole.MEMBER_ADMIN) {
            return !other.isApprovalKey();
        }
        // A revoked token keeps no scope or expiry, and a repeated revocation must still succeed.
        Token limits = other.revoked() ? caller : other;
        return findExcess(caller, other.principal(), other.role(), limits.scope(), limits.expiresAtMillis()) == null;
    }

    private static Reply.@Nullable Failure checkTokenCreation(Token token, Request.CreateToken request) {
        if (token.role() != TokenRole.MEMBER_ADMIN) {
            return checkUnscopedAdmin(token);
        }
        String field = findExcess(
                token, request.principal(), request.role(), new Scope(request.scope()), request.expiresAtMillis());
        return field == null
                ? null
                : createForbidden("the new token's " + field + " must not go beyond that of this member_admin token");
    }

    /** Returns the first field in which a token with these values has rights that caller lacks, or null. */
    private static @Nullable String findExcess(
            Token caller, String principal, TokenRole role, Scope scope, long expiresAtMillis) {
        if (!caller.principal().equals(principal)) {
            return "principal";
        }
        if (!caller.role().includes(role)) {
            return "role";
        }
        if (expiresAtMillis > caller.expiresAtMillis()) {
            return "expires_at";
        }
        return caller.scope().includes(scope) ? null : "scope";
    }

    private static Reply.@Nullable Failure checkUnscopedAdmin(Token token) {
        Reply.Failure refusal = checkRole(token, TokenRole.ADMIN);
        return refusal != null ? refusal : checkUnscoped(token);
    }

    /** Limits the sum over all legs, since several may credit one account. */
    private static Reply.@Nullable Failure checkCredits(Token token, Operation operation) {
        long remainingAmount = MAX_CREDIT_OUTSIDE_SCOPE;
        for (int leg = 0; leg < operation.legCount && remainingAmount >= 0; leg++) {
            if (operation.legAmounts[leg] > 0
                    && !token.scope().allowsAccount(operation.legLedgers[leg], operation.legAccounts[leg])) {
                remainingAmount -= operation.legAmounts[leg];
            }
        }
        return remainingAmount >= 0
                ? null
                : createForbidden("a transfer may credit at most 10^18 to accounts outside the token's scope");
    }

    /**
     * Returns whether token's scope, with the approvals that its own principal used, would allow it to submit record. It
     * decodes the record into operation.
     */
    public boolean mayLookUp(Token token, RecordPage.Cursor record, Operation operation) {
        BitSet approvedChecks = record.decodeApprovedChecks(operation);
        return mayLookUp(token, record.getPrincipal(), operation, approvedChecks);
    }

    /** The same for a decoded record. */
    public boolean mayLookUp(Token token, long submitter, Operation operation, BitSet approvedChecks) {
        return checkScope(token, operation, submitter == token.principalNumber() ? approvedChecks : NO_APPROVED_CHECKS)
                == null;
    }

    /** Checks that token could itself submit the debits and conditions of terms. */
    public Reply.@Nullable Failure checkTerms(Token token, Terms terms) {
        Reply.Failure refusal = checkRole(token, TokenRole.TRANSFER);
        for (Terms.NetAmount leg : terms.legs()) {
            if (refusal == null && leg.amount() < 0) {
                refusal = checkAccount(token, leg.ledger(), leg.account());
            }
        }
        for (Terms.BalanceCondition condition : terms.conditions()) {
            if (refusal == null) {
                refusal = checkAccount(token, condition.ledger(), condition.account());
            }
        }
        return refusal;
    }

    /** Checks the accounts that operation debits, reads or administers. Any account may be credited. */
    private Reply.@Nullable Failure checkScope(Token token, Operation operation, BitSet approvedChecks) {
        if (token.scope().isUnrestricted()) {
            return null;
        }
        Reply.Failure refusal =
                operation.administersAccount() ? checkAccount(token, operation.ledger, operation.account) : null;
        for (int leg = 0; leg < operation.legCount && refusal == null; leg++) {
            if (operation.legAmounts[leg] < 0 && !approvedChecks.get(leg)) {
                refusal = checkAccount(token, operation.legLedgers[leg], operation.legAccounts[leg]);
            }
        }
        for (int index = 0; index < operation.conditionCount && refusal == null; index++) {
            if (!approvedChecks.get(operation.legCount + index)) {
                refusal = checkAccount(token, operation.conditionLedgers[index], operation.conditionAccounts[index]);
            }
        }
        return refusal;
    }

    /** Checks a request whose ledgers exist. Lookups, account pages and tokens are also filtered when they are answered. */
    public Reply.@Nullable Failure checkRequest(Token token, Request request) {
        if (!token.role().includes(TokenRole.READ)) {
            return checkRole(token, TokenRole.READ);
        }
        return switch (request) {
            case Request.ReadPosition _, Request.CheckHistory _, Request.FindPosition _, Request.ReadEvents _ -> null;
            case Request.ReadBalances read -> checkAccounts(token, read.accounts());
            case Request.LookupTransfer lookup ->
                lookup.principal().isEmpty() || lookup.principal().equals(token.principal())
                        ? null
                        : checkRole(token, TokenRole.ADMIN);
            case Request.ReadStatement read -> checkAccount(token, read.ledger(), read.account());
            case Request.ListAccounts list ->
                token.scope().allowsLedger(list.ledger())
                        ? null
                        : createForbidden("ledger " + ledgerCodes.get(list.ledger()) + " is outside the token's scope");
            case Request.ReadTotals _, Request.ReadLog _, Request.ListNodes _ -> checkUnscoped(token);
            case Request.ResolveHolds _ -> checkRole(token, TokenRole.TRANSFER);
            case Request.ReadHold _ -> null;
            case Request.ListHolds list -> checkAccount(token, list.ledger(), list.account());
            case Request.CreateApproval create -> checkTerms(token, create.terms());
            case Request.CreateToken create -> checkTokenCreation(token, create);
            case Request.ListTokens _, Request.RevokeToken _ ->
                token.role() == TokenRole.MEMBER_ADMIN ? null : checkUnscopedAdmin(token);
            case Request.RotateApprovalKey _, Request.ChangeLayout _ -> checkUnscopedAdmin(token);
        };
    }

    private Reply.@Nullable Failure checkAccounts(Token token, List<Request.AccountKey> accounts) {
        for (Request.AccountKey key : accounts) {
            Reply.Failure refusal = checkAccount(token, key.ledger(), key.account());
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private Reply.@Nullable Failure checkAccount(Token token, int ledger, long account) {
        return token.scope().allowsAccount(ledger, account)
                ? null
                : createForbidden(
                        "account " + ledgerCodes.get(ledger) + ":" + account + " is outside the token's scope");
    }

    private static Reply.@Nullable Failure checkRole(Token token, TokenRole requiredRole) {
        if (token.role().includes(requiredRole)) {
            return null;
        }
        String message = "this needs the role " + requiredRole + ", but the token has " + token.role();
        return createForbidden(message.toLowerCase(Locale.ROOT));
    }

    private static Reply.@Nullable Failure checkUnscoped(Token token) {
        return token.scope().isUnrestricted() ? null : createForbidden("this needs an unscoped token");
    }

    private static Reply.Failure createForbidden(String message) {
        return new Reply.Failure(ErrorCode.FORBIDDEN, message);
    }
}
