package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.messages.LogCursor;

/**
 * The part of a history in which every record has its outcome.
 *
 * @param mark a mark at or before position. It can be far behind while an operation stays undecided.
 */
record DecidedPrefix(long position, LogCursor mark) {}
