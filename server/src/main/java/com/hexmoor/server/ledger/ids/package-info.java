/**
 * Maps every id that a ledger has seen to the position of its first use, in bounded memory.
 *
 * <p>Ids never expire, and an unreadable file never counts as an absent id. One thread at a time uses an index, and
 * background threads read and write its files.
 */
package com.hexmoor.server.ledger.ids;
