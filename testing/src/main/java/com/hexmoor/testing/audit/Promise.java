package com.hexmoor.testing.audit;

/** What an audit checks; docs/guarantees.md states each in full. */
public enum Promise {
    ACKNOWLEDGED("acknowledged results are in the published order, unchanged", "results"),
    REFUSED("refused operations are never sequenced", "operations"),
    AT_MOST_ONCE("retried and unknown operations take effect at most once", "operations"),
    SERIAL_ORDER("the published order equals serial execution", "positions"),
    REAL_TIME_ORDER("an operation follows all that was seen before it was sent", "operations"),
    CONNECTION_ORDER("one connection's operations are sequenced in the order sent", "results"),
    RETRY_ORDER("no operation overtakes its client's earlier update of that ledger", "results"),
    ALL_LEGS_OR_NONE("no read sees part of a multi-ledger transfer", "reads"),
    CONSERVED_TOTALS("each ledger's total equals its issued amount", "totals"),
    PREFIX_READS("a read equals serial execution through its position", "accounts"),
    LINEARIZABLE_READS("a default read reflects all that was seen before it", "reads"),
    MONOTONIC_READS("a read with min_position never goes backwards", "reads"),
    STABLE_RECORDS("lookups and log pages equal the final published order", "records"),
    STATEMENTS("a statement lists exactly its account's committed transfers", "statements"),
    ACCOUNT_PAGES("an account page equals serial execution through its position", "pages"),
    CUTOFFS("a time's position is the last one at or before it", "times"),
    VALID_RESPONSES("a valid call gets its answer or a retryable error", "calls"),
    APPROVALS("each debit is within a scope or an approval, and a retry outlasts the approval", "transfers"),
    DELEGATION("a token acts only within its role, its scope and its expiry", "operations"),
    ACCESS("a token works on every gateway, within its role and scope, as its principal", "calls"),
    REVOCATION("a revoked token sequences nothing, reads nothing after the lease, and stays revoked", "tokens"),
    CONFLICT_ORIGINALS("an id_conflict describes the first use of the id by its principal", "conflicts"),
    EVENTS("a cursor gives each event of its token once, in each ledger's order, and nothing else", "events"),
    HOLDS("exactly one resolution of a hold takes effect, and every due hold expires", "holds"),
    RESTORED_PREFIX("a restored cluster has a prefix of the published order", "positions"),
    HISTORY_MARKS("a history mark is refused exactly if its history is lost", "marks"),
    REPLICAS_AGREE("every replica's accounts equal serial execution", "replicas"),
    RECOVERY("after the faults, every retry is final and every replica answers", "retries");

    private final String statement;
    private final String unit;

    Promise(String statement, String unit) {
        this.statement = statement;
        this.unit = unit;
    }

    String getStatement() {
        return statement;
    }

    String getUnit() {
        return unit;
    }
}
