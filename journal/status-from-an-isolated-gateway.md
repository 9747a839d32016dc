# `status` reported the view of an isolated gateway

**Found by** a model's reading of the operator's tools.

**How it showed.** With two mock gateways, of which the first reaches only itself, `status` reported every other node as down.

**Cause.** The command took the first answer.

**Fix.** It returns at once only an answer in which every node is up. Otherwise it asks up to six gateways, and takes the one that reaches the most nodes.

**Cost.** While a node is down, the command waits for its slowest gateway, which is 10 s if that one is paused.

**Test.** `StatusClientTest`.
