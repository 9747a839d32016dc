# The supplied nginx configuration resends DELETE

**Found by** a model testing events and proxies.

**Symptom.** `DELETE /v1/approvals/key` timed out on a paused gateway, and nginx sent it to another. The first later rotated the key again, which ended a new approval.

**Cause.** `proxy_next_upstream` withholds only POST, LOCK and PATCH after they were sent.

**Open.** No fix was tried. Turning the directive off for DELETE would also end the retry of a refused connection, which a rolling restart needs.

**Test.** `NginxTest.deleteWithoutAResponseIsNotResent` is an expected failure. Its control sends a POST.
