# The simulator's order check missed a documented exception

**Found by** seed 91014569, the only failure among 20,000 new seeds.

**Symptom.** `connection order` failed: a transfer passed two earlier ones that were refused with `waiting_ids`. It shared no account or id with them, which the API allows.

**Cause.** The simulator recognizes that refusal by its message, which commit 3f035b87 had reworded.

**Fix.** It matches a part that both messages have.

**Cost.** As before that commit, such a refusal turns the check off for the whole run. This change has had no independent review.

**Test.** The seed is kept in `SimulationTest`.
