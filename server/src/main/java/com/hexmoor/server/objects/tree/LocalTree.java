package com.hexmoor.server.objects.tree;

import com.google.protobuf.InvalidProtocolBufferException;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.schema.ObjectRefProto;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copy of its tree's nodes, from which it restores them to a store that has lost them. A missing or damaged file is
 * read from the store instead. After {@link #close}, a write throws CancellationException, so a late task creates no file.
 */
public final class LocalTree {
    private static final String ROOT_FILE_NAME = "root";
    private static final String NODE_SUFFIX = ".node";
    private static final int MAX_CACHED_NODES = 8;

    private final Disk disk;
    private final String directory;
    private final LinkedHashMap<Sha256, byte[]> cache = new LinkedHashMap<>(4, 0.75f, true);
    private boolean isClosed;

    public LocalTree(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Durably makes tree that of the closed replica whose history is in directory. */
    public static void install(Disk disk, String directory, LedgerTree tree) {
        var local = new LocalTree(disk, directory);
        local.writeNodes(LedgerTree.createEmpty(tree.getLedgerCode()), tree);
        local.writeRoot(tree.getRoot());
    }

    /** Returns null if the file is missing or damaged. */
    public @Nullable ObjectRef readRoot() {
        try (DiskFile file = openIfPresent(ROOT_FILE_NAME)) {
            if (file == null) {
                return null;
            }
            byte[] block = ChecksummedBlock.read(file, getPath(ROOT_FILE_NAME), 0);
            return ObjectRef.fromProto(
                    ObjectRefProto.parseFrom(Arrays.copyOfRange(block, ChecksummedBlock.HEADER_BYTES, block.length)));
        } catch (CorruptDataException | InvalidProtocolBufferException damaged) {
            return null;
        }
    }

    /** Durably replaces the root, whose nodes must have been written. */
    public void writeRoot(ObjectRef root) {
        var block = new ByteWriter();
        ChecksummedBlock.begin(block);
        byte[] payload = root.toProto().toByteArray();
        ChecksummedBlock.seal(block.writeBytes(payload, 0, payload.length), 0, 0);
        writeFile(ROOT_FILE_NAME + ".tmp", block.toByteArray());
        synchronized (this) {
            checkOpen();
            disk.rename(getPath(ROOT_FILE_NAME + ".tmp"), getPath(ROOT_FILE_NAME));
        }
        disk.syncDirectory(directory);
    }

    /** Returns the node's content, or null if it has no intact file. */
    public byte @Nullable [] findNode(ObjectRef ref) {
        synchronized (this) {
            byte[] cached = cache.get(ref.hash());
            if (cached != null) {
                return cached;
            }
        }
        byte[] content = readNodeFile(ref);
        if (content != null) {
            cacheNode(ref, content);
        }
        return content;
    }

    /** Durably adds the nodes of tree that base lacks. */
    public void writeNodes(LedgerTree base, LedgerTree tree) {
        LedgerTree.compare(base, tree, new TreeChangeVisitor() {
            @Override
            public void onNodeAdded(ObjectRef node) {
                repairNode(tree, node);
            }
        });
        disk.syncDirectory(directory);
    }

    /** Writes the file of one of tree's nodes, unless it is intact. */
    public void repairNode(LedgerTree tree, ObjectRef node) {
        if (readNodeFile(node) == null) {
            writeFile(node.hash() + NODE_SUFFIX, tree.readNode(node));
        }
    }

    /** Deletes the files of all other nodes than keptNodes, and returns the number of those. */
    public int deleteNodesExcept(Stream<ObjectRef> keptNodes) {
        Set<String> keptNames = keptNodes.map(ref -> ref.hash() + NODE_SUFFIX).collect(Collectors.toSet());
        disk.list(directory).stream()
                .filter(name -> name.endsWith(NODE_SUFFIX) && !keptNames.contains(name))
                .forEach(this::deleteFile);
        return keptNames.size();
    }

    public synchronized void close() {
        isClosed = true;
    }

    private byte @Nullable [] readNodeFile(ObjectRef ref) {
        try (DiskFile file = openIfPresent(ref.hash() + NODE_SUFFIX)) {
            if (file == null || file.getSize() != ref.size()) {
                return null;
            }
            var content = new byte[(int) ref.size()];
            file.read(0, content, 0, content.length);
            return Sha256.compute(content).equals(ref.hash()) ? content : null;
        } catch (CorruptDataException unreadable) {
            return null;
        }
    }

    private synchronized void cacheNode(ObjectRef ref, byte[] content) {
        cache.put(ref.hash(), content);
        if (cache.size() > MAX_CACHED_NODES) {
            cache.pollFirstEntry();
        }
    }

    private void writeFile(String name, byte[] content) {
        try (DiskFile file = createFile(name)) {
            file.write(0, content, 0, content.length);
            file.sync();
        }
    }

    private synchronized @Nullable DiskFile openIfPresent(String name) {
        return !isClosed && disk.exists(getPath(name)) ? disk.open(getPath(name)) : null;
    }

    private synchronized DiskFile createFile(String name) {
        deleteFile(name);
        return disk.open(getPath(name));
    }

    private synchronized void deleteFile(String name) {
        checkOpen();
        disk.delete(getPath(name));
    }

    private void checkOpen() {
        if (isClosed) {
            throw new CancellationException("the tree in directory=" + directory + " is closed");
        }
    }

    private String getPath(String name) {
        return directory + "/" + name;
    }
}
