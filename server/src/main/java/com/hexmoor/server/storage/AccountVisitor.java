package com.hexmoor.server.storage;

/** Receives accounts one at a time, in no particular order. */
@FunctionalInterface
public interface AccountVisitor {
    void visitAccount(long number, long balance, long overdraftLimit, int state);
}
