# Reading users' account and transfer files

## Problem

An opening balance can never be changed, so a misread or half-applied accounts file is permanent damage.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Validate before applying | Read the file twice; keep it encoded in memory | Memory, at about 15 bytes a row. It parses once, works on a pipe, and the file cannot change between the passes. |
| Find an account listed twice | A hash map of all keys; sorted 64-bit hashes | Sorted hashes, with a map for only the repeated ones. It is slow when many rows repeat: 3.9 million repeats among 30 million rows took about 35 s on a busy machine. |
| `1.0`, `1E+00`, `1,000` | Accept what is numerically whole; refuse | Refuse. `10.00` may be major units, and a spreadsheet's exponent has already lost digits. |
| An unquoted `1,000` | | It shifts the later fields and still parses, so a field with no column in the header is an error. |
| Title rows | | Skipped, unless one has three integers and may be an account. |

A file sorted by ledger would load one ledger at a time, so its blocks are submitted from 16 parts of the file in turn.
On 40 ledgers and a shared 32-core machine, with data on tmpfs, 30 million rows then took 50 s at a load average of
38-56. In file order, opening alone had taken about 55 s at a load average of 78, so the gain of the interleaving by
itself is not established.

## Check

A generator of saved-file variants produced 68 forms of an accounts file and 34 of a transfers file. None was silently
misread. Separators, encodings, letter case, titles and empty rows gave the clean result, and changed values were
refused with their line and field. One message did not name its cause: a JSON array was reported as malformed JSON, and
now names JSON Lines. A reference in another Unicode normalization form gives `id_conflict`. That was kept, because a
reference is stored as it was sent.
