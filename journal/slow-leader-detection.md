# Noise could hide a moderately slow leader

**Found by** `RoundTripMonitorTest.aLeaderWithLessThanTwiceTheFollowersRoundTripGivesWay`, when the clock probes changed its schedule.

**Symptom.** A leader with 1.75 times its followers' round trip kept its role for 20 s. The code before the probes failed the same test with 12 of 100 seeds.

**Cause.** One fast ping erased the evidence of five slow ones. Consecutive medians share their samples, so one burst of noise gave several fast pings.

**Fix.** The first four fast pings of a run each erase only one slow ping's evidence. The test then passed with all 100 seeds, and so did the three
tests in which no transfer may occur. `aVerySlowLeaderGivesWayWithinASecond`, which allows 0.8 s, passes with its own seed, and failed with 6 of those 100 seeds before and 8 after.

**Cost.** A leader near the limit gives way more readily, and still at most once a minute.
