# Event readers stayed on a gateway that was cut off

**Found by** a model testing events under partitions. Another saw a fenced cluster answer waiting reads with `caught_up` for 25 s.

**Cause.** With `wait_ms`, `caught_up` compared the cursor with the last position that the gateway had heard of, however long ago. And clients counted each empty page as progress.

**Fix.** `caught_up` also needs a sequencer's confirmation from the last 2 s, which a fenced one does not give. An empty page without `caught_up` counts as a failed query if it has unavailable
ledgers or an unchanged cursor, so the Java client leaves after 3 s, and the Python client at once.

**Cost.** While a ledger or the leader is lost, an idle reader changes gateway every few seconds, as other failing queries do.

**Tests.** `EventDeliveryTest.gatewayThatIsCutOffDoesNotClaimToHaveCaughtUp`, `ClientSessionTest.leavesAGatewayWhosePagesOfEventsAreStalled` and `test_gateway_with_stalled_events_is_left`.
