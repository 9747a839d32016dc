# The advice after `id_conflict` could cause a second payment

## Symptom

The manual said to pay again if the first use was rejected, or a lookup did not find it. Both could be said of a committed payment:

1. An id commits on USD, conflicts on USD and EUR, and is then sent on EUR. EUR's first claim is the conflict, so `original_status` was `rejected`.
2. A narrower token of the same principal got no `original_status`, and its lookup answered `not_found`.

## Fix

1. A claim that is itself a conflict is never the first use. The client also looks up that claim's other ledgers.
2. The lookup answers `forbidden` if the token could submit that id on that ledger. Such a token already learns from `id_conflict` that the id is
   in use. Other tokens still cannot tell a hidden operation from an unused id. Returning the hidden status was rejected, because it reveals
   whether an account outside the scope had funds.

The manual now allows a second payment only on the word of `original_status`. A released Java client makes its own lookups, so it needs the new library for the first case.

## Test

`HttpApiTest.conflictWithAnEarlierConflictReportsTheCommittedFirstUse` and `AccessControlTest.tokenThatCanReuseAnIdIsNeverToldThatItIsUnused`.
