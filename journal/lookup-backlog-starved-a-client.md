# Mandatory lookups starved a client whose frames exceeded its queue

**Found by** a model's run of the simulator, after [the fix of old retries](retry-at-the-start-of-an-outage.md) had introduced it. No release has the bug.

**How it showed.** A healed, idle cluster refused the same 249 retries as `overloaded` on every attempt.

**Cause.** Above its memory limit, a queue refused its oldest operation, whose lookup had only just started. That refusal fenced all the others, and each resend exceeded the limit again.
We had guessed that lookups would always finish while a burst arrives.

**Fix.** While the oldest frame waits for a mandatory lookup, the queue drops the newest frame instead, and refuses its operations in their turn.

**Cost.** A dropped frame keeps 128 bytes until then.

**Test.** `LookupBacklogTest` failed before the fix. The seed passes with the fix applied to the commit at which it failed.
