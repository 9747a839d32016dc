package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The signals whose default action a node changes. */
public final class Signals {
    private static final int SIGHUP = 1;
    private static final int SIGUSR1 = System.getProperty("os.name").equals("Linux") ? 10 : 30;
    private static final MemorySegment SIG_IGN = MemorySegment.ofAddress(1);

    private Signals() {}

    /** Operators and logrotate send these signals to reload a server. A node polls its files, and would exit. */
    public static void ignoreReloadSignals() {
        MethodHandle signal = NativeFunctions.linkFunction("signal", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
        try {
            signal.invokeExact(SIGHUP, SIG_IGN);
            signal.invokeExact(SIGUSR1, SIG_IGN);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call signal", failure);
        }
    }
}
