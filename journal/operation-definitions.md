# One class for each kind of operation

## Problem

A new kind made the compiler flag 7 switches and miss 41 comparisons of `operation.type`, and it then encoded to 0 bytes,
because the encoder's switch was a statement. Queries, admission and scopes each derived an operation's effects again.

## Options

| Option | Result |
|---|---|
| A sealed hierarchy with an object for each operation | Not built. It allocates on the transfer path, and the bulk API exposes the reusable `Operation`. |
| A visitor that a kind calls for each effect | Not built. It adds a call for each leg to the gateway's loops over the leg arrays. |
| `Operation extends Effects`, with one stateless definition for each kind | Chosen. The leg arrays are the effects, so consumers pay nothing, and code that takes `Effects` cannot see a kind. |

The definitions are in `protocol.codec`. A package of their own would form a cycle, because released programs import
`codec.Operation`, which needs its definition. The value types and their JSON stay in `model` and `json` for the same reason:
`model` imports `frame`, which imports the codec. A kind that users can see therefore also needs its value type, and the
verifier needs its own rule. Exhaustive switches and `OperationKindTest` name each missing part.

The gateway checks legs and conditions for every kind, so a new kind cannot break a ledger's total by omitting a check.

## The trial

The commit "Add a trial kind of operation" has a kind with its own codec, the admin's privilege, and legs, conditions or both. The next
commit removes it. It was completed one error at a time:

| It had | Failed |
|---|---|
| The class and the registration | Compiling `OperationMapper` |
| A value type | Compiling `OperationKindTest` |
| A sample | Running that test, for the JSON; compiling `OperationKindClusterTest` |
| The JSON, the mapping and samples | Compiling the verifier |
| The verifier's rules | Compiling `SerialHistory` |

The server needed no line for it. It then passed the cluster test, and 24 simulations in which half of the transfers were trials.
Those needed it in `OperationGenerator` and its model of validity, which the build does not ask for.

| Found | Effect on a new kind | Now |
|---|---|---|
| `Rank` and `Decider` took an operation without legs for an account's opening or update | One with only conditions was never decided after a wait | `checksBalances`; `LedgerEngineTest.conditionWithoutLegsIsDecidedAfterItsWait` |
| So did `WaitPredictor` and `WaitProbes` | It was admitted as if it could not wait | `WaitProbeTest.conditionWithoutLegsIsPredictedToWait` |
| `Fingerprints` and `OrderVerifier` had a default for other kinds | The verifier would ignore its legs as content, and execute its duplicates | Exhaustive switches |
| `OperationKindTest` compared the counts of legs, but not their values | A codec could drop an amount | It compares every effect |
| The manual allowed any combination of effects | Legs beside an update would be sliced to the update's ledger alone | One group for each operation, which that test checks |

The cluster test passed before the first fix, because nothing in it waits.

## A wrong guess

Moving the refusal of a client's ledger creation from validation to authorization alone failed `OperationValidatorTest`. Both now refuse it.
