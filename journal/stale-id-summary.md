# A stale id summary made retries pay twice

**Found by** a model's independent test of disk faults. With an earlier content in one replica's open summary, acknowledged ids were `not_found`,
their retries committed again, and snapshots spread the file.

**Cause.** The manifest had only the file's random name, and every version passes the block checksum. A run had the same weakness: its fingerprint came from
its entry count and positions, so two equally large runs of one partition were interchangeable. Sealed files were taken from the directory's listing, so nothing missed one.

**Fix.** An open summary's name has its hash, which every read compares. A run's fingerprint includes a random number, and is in its name. Opening
and `IdIndex.verifySnapshot` walk the catalog from the manifest, and require every file that is not archived. A summary of version 2 has no hash, so the
children of all open summaries must also ascend and add up to the manifest's id count. The count alone would pass a summary that is exactly eight equal partitions old. The scrub now also reads
partitions that are only local, so a replica whose snapshots are refused learns of its damage.

**Related lead.** A cold check whose sealed original had no outcome read it again forever. That is now corruption.

**Cost.** Opening reads each unarchived summary, and one page of each unarchived partition. The names are part of format version 3.

**Test.** `IdFileDamageTest`.
