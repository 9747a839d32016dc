# A forked Python client returned another process's result

Found by a model testing the client as a preforking server uses it.

## Symptom

A `Client` that had made a call before `fork` gave its workers each other's replies. Of about 960 results, 75 to 165 belonged to another transfer, and 20 to 43 unpaid transfers were reported as `committed`.

## Cause

The workers inherited one idle socket, and each read the next reply on it. They also inherited three locks, which a thread of the parent could hold.

## Fix

`Transport` keeps every socket and lock in one `_ProcessState` with its process id, and replaces it when the id differs. The parent's state is dropped without being closed, because closing takes its locks.

| Option | Assessment |
|---|---|
| Raise after a fork | Safe, but it breaks the usual way to start a preforking server. |
| `os.register_at_fork` | It misses a fork from C that does not call `PyOS_AfterFork_Child`. |
| Compare each result's id with the request's | It finds the mix-up only for transfers, not for openings or reads, and only after the reply is lost to its owner. |
| **Compare the process id at each use** | Chosen |

## Test

`test_fork.py`
