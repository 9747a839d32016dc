# One list of tokens exhausted a gateway's heap

Found by a model testing the documented limits on small heaps.

## Symptom

`GET /v1/tokens` stopped a gateway with 128 MiB, 40 ledgers and 30,000 tokens.

## Cause

The reply had every token, with each `*` range expanded to every ledger: 1.2 million ranges. The HTTP handler reserved its memory only after it had decoded them all.

## Fix

A gateway counts a page's expanded ranges before it builds them, and refuses one that would take over an eighth of its heap. The Java client, which the HTTP API also uses, reads pages of 1,000 tokens, and
smaller ones after such a refusal. The HTTP handler reserves each page as it arrives. The request above now returns all 30,001 tokens.

A page is never shortened, because released clients take a short page for the last. Their pages of 500 tokens fit a heap of 512 MiB with any scopes.
A page no longer sorts the whole table.

## Test

`MemberAdminTest.listThatWouldNotFitTheHeapIsRefusedWithALimitThatDoes` and `TokenPagesTest`
