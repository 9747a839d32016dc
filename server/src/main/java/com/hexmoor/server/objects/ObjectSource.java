package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Predicate;

/** A location that may have a copy of an object. The {@link Reconciler} verifies each copy before it uses it. */
@FunctionalInterface
public interface ObjectSource {
    /** Passes the copy to consumer and returns its result, or returns false if there is no copy. */
    boolean offerCopy(ObjectRef ref, Predicate<DiskFile> consumer);

    static ObjectSource ofStore(Archive store) {
        return (ref, consumer) ->
                consumer.test(ArchiveCache.createSequential().open(new SplitObject(store, ref.key(), ref.size())));
    }

    /** The caller closes file. */
    static ObjectSource ofFile(DiskFile file) {
        return (_, consumer) -> consumer.test(file);
    }
}
