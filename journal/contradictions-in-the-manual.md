# Statements of the manual that contradicted each other

A model's comparison of the manual's statements found these. Two others were bugs:
[repeated openings](repeated-opening-on-a-full-ledger.md) and [missing alerts](warnings-without-an-alert.md).

| Removed statement | The code | Why the code stayed |
|---|---|---|
| A restore has the tokens of its position | They can be newer | Older tokens would undo a revocation that the archive knows. |
| `submit` lets a line be overtaken in two cases | Also behind an id that waits for the archive | Otherwise an archive outage would stop fresh transfers. |
| Ordered ids cost no local disk | 9 bytes each without an archive | Ids never expire, so they must be stored somewhere. |
| One principal's ids never make another's more expensive | The filter is shared | [Fixed for small principals](shared-id-filter.md); a finite filter cannot hold every large one. |
| Queries wait for a missing object | They fail with a retryable error | The object returns only through an operator. |
| `at` may not be in the future | It waits for up to 1 s | A client's clock may be slightly ahead, and the answer is final. |
| Never restart on a disk after a failed fsync | A reboot suffices | The danger is the page cache, which a reboot empties. |
