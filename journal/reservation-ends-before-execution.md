# A reservation ends before its debit is executed (open)

**Found by** a model's independent test of the clients, on real processes.

**How it showed.** EUR was lost, and a debit of all of an account's funds was admitted while the log paused. Further debits were then cleared against the same funds, and waited for a stalled credit.
With the default limit and heaps of 128 MiB, 13 or 14 such pauses made USD unavailable until EUR returned. No answer was wrong.

No fix was attempted. Each test has a control that passes.

| Trigger | Cause | A fix would need | Expected failure in `DebitReservationTest` |
|---|---|---|---|
| A pause of 1.4 s | A replica drops a reservation after 0.5 to 1 s. | Renewals by the gateway until the debit is sequenced | `reservationOutlastsALongPauseOfTheLog` |
| A pause of 0.4 s, and a repeat of the debit behind a held transfer | The hold releases the repeat's reservation, which is also the original's. | The ids of the gateway's unexecuted debits | `heldRepeatDoesNotReleaseItsAdmittedOriginal` |
