# A cursor skipped events under a wider scope

**Found by** a model testing events. The manual said to start again with `from`, but nothing enforced it.

**Cause.** A cursor passes the positions of events that its token may not see, and did not record that token's principal or scope.

**Fix.** From cluster version 5 on, a cursor has a 4-byte hash of both, and gets `invalid_request` with any other. A narrower scope is refused too, since a hash cannot tell. A cursor of an earlier
version has no hash until its next page.

**Test.** `EventDeliveryTest.cursorContinuesOnlyWithTheSamePrincipalAndScope`. Two other tests there had shared a cursor between principals, and now read their own.
