/**
 * A replica's record of every operation that names its ledger, which is also its write-ahead log.
 *
 * <p>A segment is sealed only once it is durable with every outcome, and deleted only once a committed tree has it.
 * The node thread appends, and background threads write, read and seal. Readers share no mutable record with
 * execution.
 */
package com.hexmoor.server.ledger.history;
