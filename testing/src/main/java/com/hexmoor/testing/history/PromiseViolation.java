package com.hexmoor.testing.history;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Thrown when the system has broken one of its promises. */
public final class PromiseViolation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final String promise;

    /** promise is a short fixed name, by which failures are grouped; detail names the values. */
    public PromiseViolation(String promise, String detail) {
        super(promise + ": " + detail);
        this.promise = promise;
    }

    public String getPromise() {
        return promise;
    }

    public static void require(boolean condition, String promise, Supplier<String> detail) {
        if (!condition) {
            throw new PromiseViolation(promise, detail.get());
        }
    }

    public static void requireEqual(
            @Nullable Object expected, @Nullable Object actual, String promise, Supplier<String> subject) {
        require(
                Objects.equals(expected, actual),
                promise,
                () -> subject.get() + "\n  expected: " + expected + "\n  actual:   " + actual);
    }
}
