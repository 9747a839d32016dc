package com.hexmoor.cli.cluster;

import com.hexmoor.server.backup.ItemMapper;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs at most maxTaskCount items at a time. */
record ConcurrentMapper(int maxTaskCount) implements ItemMapper {
    @Override
    public <T, R> List<R> mapItems(List<T> items, Function<T, R> function) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(maxTaskCount, function))
                .toList();
    }
}
