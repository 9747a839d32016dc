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

## Several principals

An approved transfer must name its approvers. A header before the operation would change every stored record, and a released
client would misread it. Released clients ignore the bytes after the operation in a log record, so further principals belong in a
trailer. Existing records have none, and need no migration. Nothing writes a trailer yet. The id check compares whole payloads,
and must stop at the end of the operation once something does.

## A wrong guess

Moving the refusal of a client's ledger creation from validation to authorization alone failed `OperationValidatorTest`. Both now refuse it.
