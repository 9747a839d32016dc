# Keeping a workload's mix constant over a long run

## Problem

A run lasts 10 minutes at any rate, and a cluster is reused for many runs. The share of rejections must not depend on
either. Every balance is a random walk with a barrier at zero, so any drift eventually dominates the opening balances.

## Options

| Question | Option | Result |
|---|---|---|
| FX ledgers | Draw the source by traffic share, and then distinct targets | Rejected by analysis. USD is the source more often than a target, so its customers drain into the makers. |
| | Draw the set of ledgers, pick the source uniformly, and split its amount over the targets | Chosen. The expected flow is zero on every ledger. |
| Tight makers | Only a small opening balance | Rejected by analysis. With no drift, the balance grows as the square root of the transfer count, and rejections cease. |
| | Makers pay in 56% of their single-ledger transfers | Chosen. Rejections absorb the drift, so the state is stationary. |
| Busy customers | Give them an overdraft limit | Rejected. It would remove contention near the limit, which the stated workload has. |

Rejections in each quarter of 12 million transfers, in the serial executor:

| Workload, ledgers, accounts | All transfers, % | FX, % |
|---|---|---|
| `clearing`, 40, 30 million | 0.91, 0.94, 0.94, 0.96 | 0.92, 0.94, 0.93, 0.97 |
| `clearing`, 4, 1,000 | 1.25, 1.44, 1.43, 1.49 | 1.31, 1.45, 1.42, 1.50 |
| `tight-makers`, 4, 10,000 | 4.1, 4.2, 4.3, 4.4 | 15.1, 15.3, 15.3, 15.8 |
| `tight-makers`, 40, 1 million | 4.0, 4.1, 4.0, 4.2 | 15.4, 15.5, 15.2, 15.8 |
| `tight-makers`, 300, 1 million | 4.2, 4.1, 4.1, 4.1 | 16.3, 15.6, 15.4, 15.7 |

Deliberate overdrafts are 0.9%, so that natural ones bring the total to about 1%. The second row is close to the limit
for any length of run, because every account there has made thousands of transfers. A full 10-minute run was not
simulated.

Generation took 98-155 ns a transfer on one thread of a shared 32-core machine, so it was not tuned further.

## What it showed

`clearing` is not an easy case for the scheduler. Its busiest customers hold about 100 mean amounts and have thousands
of legs in flight. With the textbook locks, a closed loop of 20,000 transfers on 4 ledgers fell from 4,000 a second to 21
within 8 s, and a profile showed 70% of a replica's time in outcome repair for the backlog.
