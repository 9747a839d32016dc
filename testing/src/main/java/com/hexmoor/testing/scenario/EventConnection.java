package com.hexmoor.testing.scenario;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One member's blocking connection for its events. The client library would take a platform thread for each member. */
interface EventConnection extends Closeable {
    int WAIT_MILLIS = 10_000;

    /** Waits for the next page, and passes onEvent each position. Returns the code of a failure, or null. */
    @Nullable
    String readPage(LongConsumer onEvent) throws IOException;
}
