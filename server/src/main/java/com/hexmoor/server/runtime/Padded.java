package com.hexmoor.server.runtime;

/**
 * Puts a cache line before a subclass's fields. The collector moves the workers' objects of one class next to each
 * other, where their counters would share lines.
 */
@SuppressWarnings("unused")
public abstract class Padded {
    private int headerGap;
    private long pad0, pad1, pad2, pad3, pad4, pad5, pad6, pad7;
}
