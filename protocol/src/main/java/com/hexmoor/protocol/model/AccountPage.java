package com.hexmoor.protocol.model;

import java.util.List;

/** Accounts in number order, as of position. For the next page, ask for the same position after the last number. */
public record AccountPage(long position, List<Account> accounts, boolean hasMore) {}
