# A replica accepted another ledger's files

**Found by** a model's reading of `CheckpointStore`, then on real processes by a model's independent test of the core. The simulator found the same for segments.

**How it showed.** With EUR's full checkpoint in USD's directory, a replica or the standby was ready with the wrong balances, and committed an overdraft.

**Cause.** A checkpoint was identified only by its sequence number, a segment by its number, and a journal not at all.

**Fix.** Each checkpoint file ends with a checksum of the ledger's name and of every earlier block of its chain. That also refuses a file or block of another chain of
the same ledger. Each journal frame names its ledger. A footer must match the catalog, and a catalog the journal. A reader checks that each record of a segment names the ledger.

**Wrong guess.** We took the ranges and block sizes for enough to tell two ledgers' segments apart. In 3,000 seeds with file faults, another ledger's active segment
passed twice, and the node stopped. Ledgers that share most of their transfers can even have equal ranges. The ledger's name in the segment would change the bytes
on which replicas of two releases must agree, so readers check the records instead.

A later seed combined another ledger's segment with a power loss, which can empty the catalog. The entry was read again from the wrong footer, and the repair then refused every
intact copy. It now accepts a copy that joins the adjacent segments, and corrects the entry.

**Cost.** Eight bytes for each checkpoint file and about 12 for each sync, which earlier releases ignore. After the upgrade each replica writes one full checkpoint; until then its files
lack the protection. Every block that is read from a segment has its operations' headers parsed, which we did not time.

A file of another kind needed [a fix of its own](file-of-another-kind.md).

**Tests.** `CheckpointStoreTest.detectsCheckpointOfAnotherLedger` and `detectsFileOfAnotherChain`, `HistoryTest.segmentOfAnotherLedgerIsDamaged`, and in `ReplicaDamageTest`
`journalOfAnotherLedgerIsRefused` and `historyFileOfAnotherLedgerIsReplaced`.
