package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.server.gateway.approval.ApprovalRules;
import com.hexmoor.server.gateway.submission.OperationValidator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the values of a decoded request. Each check returns the refusal, or null. */
public final class RequestValidator {
    private static final Pattern PRINCIPAL_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@:/-]{0,63}");

    private final int ledgerCount;

    public RequestValidator(int ledgerCount) {
        this.ledgerCount = ledgerCount;
    }

    public Reply.@Nullable Failure findDefect(Request request) {
        return switch (request) {
            case Request.ReadBalances read -> findFirst(checkPosition(read.minPosition()), checkKeys(read.accounts()));
            case Request.LookupTransfer lookup ->
                findFirst(checkPosition(lookup.minPosition()), checkLedger(lookup.ledger()));
            case Request.ReadStatement read ->
                findFirst(
                        checkPosition(read.minPosition()),
                        checkAccount(read.ledger(), read.account()),
                        checkLimit(read.limit(), FrameLimits.MAX_ITEMS));
            case Request.ListAccounts list ->
                findFirst(
                        checkPosition(list.position()),
                        checkAccount(list.ledger(), list.firstAccount()),
                        checkLimit(list.limit(), FrameLimits.MAX_ITEMS));
            case Request.ReadTotals read ->
                findFirst(
                        checkPosition(read.position()),
                        read.ledger() == Request.ALL_LEDGERS ? null : checkLedger(read.ledger()));
            case Request.ReadLog read ->
                read.fromPosition() < 0
                        ? createInvalid("from=" + read.fromPosition() + " is negative")
                        : checkLimit(read.limit(), FrameLimits.MAX_LOG_RECORDS);
            case Request.CreateToken create ->
                findFirst(checkPrincipal("principal", create.principal()), checkScope(create.scope()));
            case Request.ResolveHolds _ -> null;
            case Request.ReadHold read -> checkLedger(read.ledger());
            case Request.ListHolds list ->
                findFirst(checkAccount(list.ledger(), list.account()), checkLimit(list.limit(), FrameLimits.MAX_ITEMS));
            case Request.ReadEvents read -> checkEventsRequest(read);
            case Request.CreateApproval create -> checkTerms(create.terms());
            case Request.ReadPosition _,
                    Request.RotateApprovalKey _,
                    Request.CheckHistory _,
                    Request.FindPosition _,
                    Request.ListNodes _,
                    Request.ListTokens _,
                    Request.RevokeToken _,
                    Request.ChangeLayout _ -> null;
        };
    }

    private Reply.@Nullable Failure checkEventsRequest(Request.ReadEvents read) {
        if (read.fromPosition() < 0) {
            return createInvalid("from=" + read.fromPosition() + " is negative");
        }
        if (read.fromPosition() > 0 && !read.cursor().isEmpty()) {
            return createInvalid("cursor and from exclude each other");
        }
        if (read.waitMillis() < 0 || read.waitMillis() > FrameLimits.MAX_EVENT_WAIT_MILLIS) {
            return createInvalid("wait_ms=" + read.waitMillis() + " is outside 0-" + FrameLimits.MAX_EVENT_WAIT_MILLIS);
        }
        Reply.Failure defect = checkLimit(read.limit(), FrameLimits.MAX_ITEMS);
        for (int ledger : read.ledgers()) {
            defect = defect != null ? defect : checkLedger(ledger);
        }
        return defect;
    }

    private Reply.@Nullable Failure checkKeys(List<Request.AccountKey> keys) {
        for (Request.AccountKey key : keys) {
            Reply.Failure defect = checkAccount(key.ledger(), key.account());
            if (defect != null) {
                return defect;
            }
        }
        return null;
    }

    private Reply.@Nullable Failure checkTerms(Terms terms) {
        String defect = ApprovalRules.findDefect(terms);
        return findFirst(
                checkPrincipal("submitter", terms.submitter()),
                terms.hold() == null
                        ? null
                        : checkPrincipal("hold.resolver", terms.hold().resolver()),
                checkKeys(List.copyOf(ApprovalRules.collectAccounts(terms))),
                defect == null ? null : createInvalid(defect));
    }

    private Reply.@Nullable Failure checkScope(List<ScopeRange> scope) {
        for (ScopeRange range : scope) {
            Reply.Failure defect =
                    checkAccount(range.ledger() == ScopeRange.EVERY_LEDGER ? 0 : range.ledger(), range.firstAccount());
            if (defect != null) {
                return defect;
            }
            if (range.lastAccount() < range.firstAccount()) {
                return createInvalid("scope range " + range.firstAccount() + "-" + range.lastAccount() + " is empty");
            }
        }
        return null;
    }

    private Reply.@Nullable Failure checkAccount(int ledger, long account) {
        return account < 0 ? createInvalid("account=" + account + " is negative") : checkLedger(ledger);
    }

    private Reply.@Nullable Failure checkLedger(int ledger) {
        return ledger >= 0 && ledger < ledgerCount ? null : OperationValidator.createUnknownLedger(ledger, ledgerCount);
    }

    private static Reply.@Nullable Failure checkPrincipal(String field, String principal) {
        if (principal.equals("system")) {
            return createInvalid("the " + field + " \"system\" is reserved");
        }
        return PRINCIPAL_NAME.matcher(principal).matches()
                ? null
                : createInvalid(field + " must be 1-64 letters, digits or ._@:/- and start with a letter or digit");
    }

    private static Reply.@Nullable Failure checkPosition(long position) {
        return position >= Request.LATEST ? null : createInvalid("position=" + position + " is negative");
    }

    private static Reply.@Nullable Failure checkLimit(int limit, int maxLimit) {
        return limit >= 1 && limit <= maxLimit ? null : createInvalid("limit=" + limit + " is outside 1-" + maxLimit);
    }

    private static Reply.@Nullable Failure findFirst(Reply.@Nullable Failure... defects) {
        for (Reply.Failure defect : defects) {
            if (defect != null) {
                return defect;
            }
        }
        return null;
    }

    private static Reply.Failure createInvalid(String message) {
        return new Reply.Failure(ErrorCode.INVALID_REQUEST, message);
    }
}
