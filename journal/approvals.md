# Approvals

## Problem

An exchange debits the payer and the maker. With scoped tokens neither could submit it, and a token for both accounts let the payer take the maker's whole balance at any price.
The options below were compared by reasoning, and only the chosen ones were built.

## The key

| Option | Result |
|---|---|
| Derived from `hash_secret` | Rejected. It can never change, and by default the first admin can compute it. |
| A setting | Rejected. Gateways would disagree during a rolling restart, and the leader could not enforce a rotation. |
| A signature of the approver | Rejected. Members would need key pairs, and a signature costs far more to check than an HMAC. |
| A new field of the replicated state | Rejected. Snapshots, manifests, the rollback check and restore would each need it. |
| An entry of the token table, owned by `system` | Chosen. All of those handle it already. A chunk lists the key beside the approver's token, so a rotation is as exact as a revocation. |

The cost is that the archive now has a value with which a member could forge approvals. It held only hashes of credentials before.
The gateways share no secret that the archive lacks, so encrypting the key would need a new file on every gateway.

## Expiry

An approval bounds the transfer's `expires_at`, and the engine enforces that by batch time. No gateway's clock decides it, and a late retry is sequenced as any duplicate is.

## A retry after the approval has ended

| Option | Result |
|---|---|
| Sequence it with a flag that allows only a duplicate | Rejected. It changes the engine, and logs unauthorized transfers. |
| The lookups for old retries | Rejected. They may miss an undecided or recent original, which is harmless only because the operation is then sequenced. |
| An ordinary linearizable lookup, with the submitter's rights and permits | Chosen. It waits for an undecided original, and no later one can exist. |

Every failure of an approval takes that path, because a renewed quote may have another rate. The leader's refusal of an ended approval became retryable for the same reason:
as `forbidden`, it could have answered the retry of a committed transfer.

## Lookups

The approvers' names do not say which debits they covered. Showing an approved transfer to every token of its submitter would leak between that principal's scopes, and requiring
a leg in scope would hide it from an agent that submits for two others. The record therefore has a bit for each approved debit and condition, which takes 2 bytes for an exchange.

## Cost

`ApprovalVerifier` alone, on a four-leg exchange with one approval, took 723, 669, 691 and 673 ns of thread CPU time in four rounds of 1,000,000 after a warm-up, on a busy machine.
A transfer without approvals skips it. The effect on the end-to-end rate is not measured.

## Retries that got no answer

Thousands of retries with ended approvals, whose records were archived, often ended as `timeout`; in one audit, 9,020 of 9,030 did. The first guess was that the client's change of
gateway after 3 s kept cancelling slow lookups. A client with one gateway disproved it: two rounds of 1,161 were answered within 2 s, a third left 53 unanswered, and later rounds got no
result at all. So something leaked.

A gateway hedges a lookup after 100 ms, and cancels the surplus attempts. A cancelled lookup's search of the id index still ended, and then took one of the node's 32 permits for archived records.
Only finishing returns a permit, and that query had finished already. After 32 of those, the node answered no lookup of an archived record until it restarted. A finished query now gets no permit.
