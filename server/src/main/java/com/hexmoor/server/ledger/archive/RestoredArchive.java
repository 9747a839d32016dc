package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive of a restored cluster. Until the objects of its {@link RestoreSource} are copied, it reads those that it lacks
 * from the old archive. It never writes there.
 */
public final class RestoredArchive implements Archive {
    private final Archive own;
    private final Function<RestoreSource, Archive> sourceOpener;
    private @Nullable Archive sourceArchive;
    private volatile @Nullable RestoreSource knownSource;

    public RestoredArchive(Archive own, Function<RestoreSource, Archive> sourceOpener) {
        this.own = own;
        this.sourceOpener = sourceOpener;
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        return (findSource(key) == null || getSize(key) == ABSENT) && own.create(key, content);
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        own.replace(key, content);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        selectArchive(key).read(key, objectOffset, target, offset, length);
    }

    @Override
    public void readPieces(String key, PieceConsumer consumer) {
        selectArchive(key).readPieces(key, consumer);
    }

    @Override
    public byte[] readAll(String key) {
        return selectArchive(key).readAll(key);
    }

    @Override
    public long getSize(String key) {
        return selectArchive(key).getSize(key);
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        String parent = directory.endsWith("/") ? directory : directory + "/";
        RestoreSource source = findCurrentSource(parent);
        if (source == null) {
            return own.list(directory, startAfter, limit);
        }
        Stream<String> inherited =
                listSource(source, parent, startAfter).stream().filter(name -> source.isInherited(parent + name));
        return Stream.concat(own.list(parent, startAfter, limit).stream(), inherited)
                .distinct()
                .sorted()
                .limit(limit)
                .toList();
    }

    @Override
    public long getMaxObjectBytes() {
        return own.getMaxObjectBytes();
    }

    @Override
    public boolean isInherited(String key) {
        return findCurrentSource(key) != null;
    }

    @Override
    public Archive excludeRestoreSource() {
        return own;
    }

    @Override
    public StoreState getStoreState() {
        return own.getStoreState();
    }

    @Override
    public void createProvisionalStore() {
        own.createProvisionalStore();
    }

    @Override
    public void delete(String key) {
        own.delete(key);
    }

    private List<String> listSource(RestoreSource source, String directory, String startAfter) {
        try {
            return getSourceArchive(source).list(directory, startAfter, Integer.MAX_VALUE);
        } catch (ArchiveException failure) {
            // Any common checkpoint may be absent, and the cluster's own ones must stay usable.
            if (directory.contains("/checkpoints/")) {
                return List.of();
            }
            throw failure;
        }
    }

    private Archive selectArchive(String key) {
        RestoreSource source = findSource(key) == null || own.getSize(key) != ABSENT ? null : findCurrentSource(key);
        return source == null ? own : getSourceArchive(source);
    }

    /** Rereads the state of the copy, because the operator may delete the old archive as soon as it is complete. */
    private @Nullable RestoreSource findCurrentSource(String path) {
        RestoreSource current = findSource(path) == null ? null : RestoreSource.read(own);
        if (current != null) {
            knownSource = current;
        }
        return findSource(path);
    }

    /** Returns null unless path is inherited, and was not copied at the last read of the state. */
    private @Nullable RestoreSource findSource(String path) {
        RestoreSource source = knownSource;
        if (source == null && RestoreSource.isInheritable(path)) {
            source = RestoreSource.read(own);
            knownSource = source;
        }
        return source != null && !source.isCopied() && source.isInherited(path) ? source : null;
    }

    private synchronized Archive getSourceArchive(RestoreSource source) {
        if (sourceArchive == null) {
            sourceArchive = sourceOpener.apply(source);
        }
        return sourceArchive;
    }
}
