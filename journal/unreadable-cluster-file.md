# An unreadable `cluster.toml` stayed ignored after `chmod`

**Found by** a model's reading of `AddressBook`, and confirmed by the test below.

**Symptom.** A running node never learned a peer's new address if its first read of the edited file had failed.

**Cause.** It read the file once for each modification time, and `chmod` keeps that time.

**Fix.** After a failed read, each connection attempt reads the file again. The warning is still logged once.

**Cost.** One failed `open` for each attempt while the file is unreadable.

**Test.** `AddressBookTest.unreadableFileIsReadAgainAtTheSameModificationTime`.
