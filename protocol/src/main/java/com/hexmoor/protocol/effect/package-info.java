/**
 * What an operation checks and changes, whatever its kind. A check is one interval on one value, and a change is a
 * constant of the operation, so neither depends on a ledger's state. An instance belongs to one thread.
 */
package com.hexmoor.protocol.effect;
