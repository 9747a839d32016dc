package com.hexmoor.server.runtime;

/** A setting contradicts the node's stored data. The node stops, and only a change of that setting lets it start. */
public final class SettingConflictException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public SettingConflictException(String message) {
        super(message);
    }
}
