package com.hexmoor.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One snapshot of accounts, in the order requested. An element is null if that account does not exist. */
public record Balances(long position, List<@Nullable Account> accounts) {}
