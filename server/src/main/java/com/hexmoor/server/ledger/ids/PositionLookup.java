package com.hexmoor.server.ledger.ids;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reports a lookup in the form of {@link IdIndex#lookUp}. */
record PositionLookup(BooleanSupplier cancellation, LongConsumer onPosition) implements IdLookup {
    @Override
    public boolean isCancelled() {
        return cancellation.getAsBoolean();
    }

    @Override
    public void onResult(IdRecords.@Nullable Original original) {
        onPosition.accept(original == null ? IdIndex.NOT_FOUND : original.position());
    }

    @Override
    public void onUnavailable(boolean isBusy) {
        onPosition.accept(IdIndex.UNAVAILABLE);
    }
}
