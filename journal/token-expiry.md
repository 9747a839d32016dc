# Token expiry

## Problem

A token needs an end time, and connections, approvals, the table's size and the leader's check of chunks must all follow it.

| Option | Result |
|---|---|
| The leader compares each chunk's tokens with its clock | Not built. A refusal must hold for every later leader, and their clocks differ. |
| Only gateways compare, with their own clocks | Not built. A slow clock extends the token, and the table never shrinks. |
| Gateways compare, and also revoke the token once the log's time has passed the expiry | Chosen. The sequencers need no new rule, and a gateway without a leader still ends the token on time. |

## A wrong guess

The first version asked the leader only after the gateway's own clock had passed the expiry. In 1 of 100 simulator seeds the only gateway's clock had jumped back,
and the token was still valid a minute later. A gateway now asks every second while any token has an expiry. The leader refuses a time in the future without a log entry.

## Cost

A revocation after the last manifest makes `restore` revoke all tokens, and an expiry is now such a revocation. A cluster with many short tokens will meet that more often.
