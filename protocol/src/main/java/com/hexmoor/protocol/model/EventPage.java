package com.hexmoor.protocol.model;

import java.util.List;

/**
 * The next events of a token, in each ledger's order.
 *
 * @param nextCursor continues after these events, through any gateway
 * @param caughtUp whether nextCursor has passed every position that was committed when the request arrived
 * @param unavailableLedgers the ledgers that could not be read further; nextCursor continues them once they can
 */
public record EventPage(List<Event> events, String nextCursor, boolean caughtUp, List<String> unavailableLedgers) {}
