package com.hexmoor.protocol.model;

import java.util.List;

/** Accounts in number order, as of position. The next page starts at nextAccount, which is -1 after the last page. */
public record AccountPage(long position, List<Account> accounts, long nextAccount) {}
