package com.hexmoor.server.backup;

import java.util.List;
import java.util.function.Function;

/** Applies a blocking function to independent items, in parallel if it can, and returns the results in order. */
public interface ItemMapper {
    <T, R> List<R> mapItems(List<T> items, Function<T, R> function);

    static <T, R> List<R> mapSerially(List<T> items, Function<T, R> function) {
        return items.stream().map(function).toList();
    }
}
