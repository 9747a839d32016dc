# Warnings about the backup had no alert

**Found by.** A model's comparison of the manual's statements.

**How it showed.** The manual promised an alert for each warning, and listed "The cluster needs the old archive" without one.

**Cause.** No metric reported a sequencer's warnings.

**Fix.** Every node exports `hexmoor_node_warnings`, and `HexmoorBackupIncomplete` fires on a sequencer's. It costs one series a node.

**Test.** `AlertRulesTest` has the rule's case.
