# Room for holds, approvals and wide transfers

## Problem

Outcomes had 4 unused codes and a 7-bit index, a record named one principal, and an account's four fields were listed in a dozen
signatures and four encodings. Holds, approvals and 1,024 legs would each have changed a stored format. Archived segments are never
rewritten, and released clients must keep working.

## Outcomes

| Option | Result |
|---|---|
| A flat layout of 21 bits, translated for clients and old segments | Not built. Each reader of a segment would need to know its age. |
| 15 in the low four bits escapes to a code in higher bits | Not built. It takes a branch to decode, and gives low codes two encodings. |
| The code is the sum of the low four bits and eight higher ones | Chosen. No stored value changes, and a released client reads 15, which it reports as unrecognized. |

An outcome now has 25 bits. In memory that costs 2 B for each record of an open block, and 4 B for each late outcome. A passing read
no longer has room for a code, so it is never longer than before. The verifier's claims stay at 24 B, with a content fingerprint of 39 bits.

A wrong guess: the first version kept that fingerprint's high bits. `IdVerifier` passes only 32 low ones, so 7 remained, and its test failed.

## Approvers

| Option | Result |
|---|---|
| A header before the operation, or a flag in the submitter's number | Not built. A released client would misread either. |
| A trailer after the operation | Chosen. A record without approvers keeps its bytes, and released clients ignore the rest of a record. |

Only decoding the operation finds the trailer. The id check does so only if the bytes differ. A gateway now decodes each record of a log
page to name its principals; that cost is not measured.

## Accounts

| Option | Result |
|---|---|
| `held` and `incoming` as rows of the table under derived keys | Not built. Account numbers use 63 bits, so three rows for each do not fit in a 64-bit key. |
| Two more fields in each slot | Not built. 48 B instead of 32 B at the same load gives 62 B on average, and 73 B at the lowest load, against a limit of 64 B. |
| Fields of `AccountRecord`, in a map beside the slots | Chosen. The slot keeps the available amount, so a funds check is unchanged. |

The hash is linear in all three amounts, and is unchanged without holds, as are a checkpoint's bytes. The terms that an update
replaced had one bit for the state. The other bits use the field of the original's time, which a committed update never has.

`AccountTableBenchmark`, 10,000,000 dense accounts, three alternating runs on a busy machine:

| For each account | Four arguments | A record |
|---|---|---|
| Heap | 41.5 B | 41.6 B |
| Scan | 26.6, 20.8, 23.4 ns | 25.5, 22.4, 27.1 ns |
| Full checkpoint | 93, 103, 72 ns | 112, 108, 85 ns |
| Load | 574, 561, 427 ns | 501, 702, 286 ns |

A full checkpoint took 5 to 21% longer in each pair, probably for the allocation of a record. A transfer allocates one only when it is the
first to write an account that a running scan has yet to pass on. The rate of transfers was not compared.
