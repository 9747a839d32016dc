# A slow name server kept the relays unsubscribed

**Found.** A model's independent test of the operator's tools: with DNS answers after 2 s, a pause of the sequencers for 1 s
stopped the cluster.

**Cause.** Every connection attempt waited for a new lookup, and a relay abandons an attempt after 1.5 s. The late answer was
dropped.

**Fix.** `AddressBook` keeps each peer's last answer, and uses it if a lookup fails or takes over 100 ms. Using it at once was
rejected, because every move would then cost an attempt at the old address.

**Cost and limits.** With a slow name server, attempts go to a moved node's old address until the answer arrives.

**Test.** `AddressBookTest`.
