# `log export` could end early with exit code 0

**Found by** a model's reading of `LogCommand`, and shown with a scripted gateway.

**How it showed.** A gateway reported position 5 and then answered with an empty page. The export printed nothing and succeeded.

**Cause.** An empty page means the end of the log, and nothing compared that end with the export's last position. By reading, a real gateway answers so only if the log has become
shorter during the export, as after an undetected rollback: a page within the log always has its first record.

**Fix.** The command counts its entries, and fails with the first position that it lacks. `verify` already made that check.

**Test.** `LogCommandTest`.
