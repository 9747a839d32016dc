package com.hexmoor.server.objects.tree;

import com.google.protobuf.InvalidProtocolBufferException;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.TreeRootProto;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable B-tree of one ledger's archived objects, in which each node is an object that its parent references. */
public final class LedgerTree {
    static final int FORMAT_VERSION = 4;
    static final String COPY_SUFFIX = ".copy";

    /** Returns the verified content of a root or a node, or throws ArchiveException. */
    @FunctionalInterface
    public interface NodeReader {
        byte[] readNode(ObjectRef ref);
    }

    final TreeNode top;
    final NodeReader reader;

    private final TreeRootProto header;
    private final @Nullable ObjectRef root;
    /** The contents that the builder of this tree has created, each before its parent. */
    private final Map<ObjectRef, byte[]> newNodes;

    LedgerTree(TreeRootProto header, @Nullable ObjectRef root, NodeReader reader, Map<ObjectRef, byte[]> newNodes) {
        this.header = header.toBuilder().clearTop().build();
        this.root = root;
        this.reader = reader;
        this.newNodes = newNodes;
        top = TreeNode.fromProto(header.getTop());
    }

    /** Returns the tree of a ledger without a root. Its generation is 0. */
    public static LedgerTree createEmpty(String ledgerCode) {
        NodeReader reader = ref -> {
            throw new ArchiveException(ArchiveException.Kind.MISSING, ref.key(), null);
        };
        return new LedgerTree(
                TreeRootProto.newBuilder().setLedgerCode(ledgerCode).build(), null, reader, Map.of());
    }

    /** Returns a tree without entries that stands for a root whose nodes are lost, so that the root can have a successor. */
    public static LedgerTree createLost(String ledgerCode, ObjectRef root) {
        LedgerTree empty = createEmpty(ledgerCode);
        return new LedgerTree(
                empty.header.toBuilder()
                        .setGeneration(ObjectKeys.parseGeneration(root))
                        .setIncarnation(ObjectKeys.parseGeneration(root))
                        .setLostRoot(root.toProto())
                        .build(),
                root,
                empty.reader,
                Map.of());
    }

    public static LedgerTree load(ObjectRef root, NodeReader reader) {
        TreeRootProto header;
        try {
            header = TreeRootProto.parseFrom(reader.readNode(root));
        } catch (InvalidProtocolBufferException cause) {
            throw new CorruptDataException("archive object " + root.key() + " is not a root: " + cause.getMessage());
        }
        if (header.getFormatVersion() != FORMAT_VERSION) {
            throw new CorruptDataException("archive object %s has formatVersion=%d, expected=%d"
                    .formatted(root.key(), header.getFormatVersion(), FORMAT_VERSION));
        }
        return new LedgerTree(header, root, reader, Map.of());
    }

    /** Passes the differences to visitor. It reads only the nodes that differ. */
    public static void compare(LedgerTree oldTree, LedgerTree newTree, TreeChangeVisitor visitor) {
        TreeCursor.compareTrees(oldTree, newTree, visitor);
    }

    /** Returns false only for {@link #createEmpty}. */
    public boolean hasRoot() {
        return root != null;
    }

    public ObjectRef getRoot() {
        return Objects.requireNonNull(root, "the empty tree has no root");
    }

    public @Nullable Sha256 findRootHash() {
        return root == null ? null : root.hash();
    }

    public String getLedgerCode() {
        return header.getLedgerCode();
    }

    /** Returns a number that is larger than that of each ancestor. */
    public long getGeneration() {
        return header.getGeneration();
    }

    /** Returns the generation of the last lost ancestor, or 0. It separates the keys of this tree from the garbage of that one. */
    public long getIncarnation() {
        return header.getIncarnation();
    }

    /** Returns the keys for the objects that a successor adds. */
    public ObjectKeys getKeys() {
        return new ObjectKeys(getLedgerCode(), getIncarnation());
    }

    /** Returns the hash of the root that this one succeeds, or null. */
    public @Nullable Sha256 getParent() {
        return header.getParentHash().isEmpty() ? null : new Sha256(header.getParentHash());
    }

    /**
     * Returns the committed ancestor whose nodes were lost, or null unless this tree may lack some of its segments and id files. The
     * reference lets the replicas add those again if the nodes return.
     */
    public @Nullable ObjectRef findLostRoot() {
        return header.hasLostRoot() ? ObjectRef.fromProto(header.getLostRoot()) : null;
    }

    /** Returns whether this tree is from {@link #createLost}. */
    public boolean isLost() {
        return root != null && root.equals(findLostRoot());
    }

    /** Returns whether this tree has every record that lostRoot had. It reads all segment entries. */
    public boolean coversLostRoot(ObjectRef lostRoot) {
        return getEnd().position() >= ObjectKeys.parseEndPosition(lostRoot) && isContiguous(0, 0);
    }

    /** Returns whether the segments from firstNumber on, and then the tails, have every position from afterPosition to the end. */
    public boolean isContiguous(long firstNumber, long afterPosition) {
        long position = afterPosition;
        for (TreeEntry entry : Stream.concat(
                        streamEntries(EntryKind.SEGMENT, firstNumber), streamEntries(EntryKind.TAIL))
                .toList()) {
            if (entry.afterPosition() > position) {
                return false;
            }
            position = Math.max(position, entry.lastPosition());
        }
        return position == getEnd().position();
    }

    /** Returns the branch of the log in which this root was proposed. */
    public long getBranch() {
        return header.getBranch();
    }

    /** Returns the cursor through which the tree has every record. Its checksum is 0 if only a segment reaches it. */
    public LogCursor getEnd() {
        return new LogCursor(header.getEndPosition(), header.getEndChecksum(), header.getEndInputHash());
    }

    public long getSegmentCount() {
        TreeEntry last = findLast(EntryKind.SEGMENT);
        return last == null ? 0 : last.ordinal() + 1;
    }

    /** Returns the last position of the last entry of that kind, or 0. */
    public long getLastPosition(EntryKind kind) {
        TreeEntry last = findLast(kind);
        return last == null ? 0 : last.lastPosition();
    }

    public @Nullable TreeEntry findEntry(EntryKind kind, long ordinal) {
        return findEntry(new TreeKey(kind, ordinal, ""));
    }

    public @Nullable TreeEntry findEntry(TreeKey key) {
        TreeEntry entry = findFloor(key);
        return entry != null && entry.getKey().equals(key) ? entry : null;
    }

    /** Returns whether this tree has an entry with the key of entry, whose first object has the same bytes. */
    public boolean hasContent(TreeEntry entry) {
        TreeEntry own = findEntry(entry.getKey());
        return own != null
                && own.objects().getFirst().hasSameContent(entry.objects().getFirst());
    }

    public @Nullable TreeEntry findLast(EntryKind kind) {
        return findFloor(kind, Long.MAX_VALUE);
    }

    /** Returns the last unnamed entry of that kind whose ordinal is at most maxOrdinal, or null. */
    public @Nullable TreeEntry findFloor(EntryKind kind, long maxOrdinal) {
        TreeEntry entry = findFloor(new TreeKey(kind, maxOrdinal, ""));
        return entry != null && entry.kind() == kind ? entry : null;
    }

    /** Returns the first segment that ends at or after position, or null. */
    public @Nullable TreeEntry findSegmentAt(long position) {
        TreeEntry found = null;
        for (long low = 0, high = getSegmentCount(); low < high; ) {
            long middle = (low + high) >>> 1;
            TreeEntry entry = findFloor(EntryKind.SEGMENT, middle);
            if (entry != null && entry.lastPosition() >= position) {
                found = entry;
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return found;
    }

    public Stream<TreeEntry> streamEntries(EntryKind kind) {
        return streamEntries(kind, 0);
    }

    /** Returns the entries of that kind from fromOrdinal on, in order. Nodes are read as the stream advances. */
    public Stream<TreeEntry> streamEntries(EntryKind kind, long fromOrdinal) {
        return streamEntries(new TreeKey(kind, fromOrdinal, ""), _ -> {}).takeWhile(entry -> entry.kind() == kind);
    }

    /** Returns the entries of all kinds from fromKey on, and passes each node to onNode before it is read. */
    public Stream<TreeEntry> streamEntries(TreeKey fromKey, Consumer<ObjectRef> onNode) {
        var cursor = new TreeCursor(this, fromKey);
        return Stream.generate(() -> cursor.pollEntry(onNode))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    /** Returns the root, the nodes and the objects of all entries. */
    public Stream<ObjectRef> streamObjects() {
        return Stream.concat(
                streamNodes(), streamEntries(TreeKey.MIN, _ -> {}).flatMap(entry -> entry.objects().stream()));
    }

    /** Returns the root and the nodes. It reads no leaf. */
    public Stream<ObjectRef> streamNodes() {
        return streamNodes(0);
    }

    /** Like {@link #streamNodes()}, but omits the subtrees that were written before fromGeneration. */
    public Stream<ObjectRef> streamNodes(long fromGeneration) {
        String minKey = getKeys().formatNodePrefix(fromGeneration);
        return Stream.concat(Stream.ofNullable(root), streamDescendants(top, minKey));
    }

    public TreeBuilder toBuilder() {
        return new TreeBuilder(this, new LinkedHashMap<>(newNodes));
    }

    /** Returns the nodes that were built in memory, each before its parent, and the root last. */
    public List<ObjectRef> listNewNodes() {
        return List.copyOf(newNodes.keySet());
    }

    /** Stores {@link #listNewNodes}, in that order. */
    public void writeNodes(Archive store) {
        newNodes.forEach((ref, content) -> storeNode(store, ref, content));
    }

    /** Stores a root or a node twice. Once the replicas are lost, nothing else leads to the objects below it. */
    public static void storeNode(Archive store, ObjectRef ref, byte[] content) {
        Reconciler.storeObject(store, getSecondCopy(ref), new ByteArrayFile(content));
        Reconciler.storeObject(store, ref, new ByteArrayFile(content));
    }

    /** Reads either copy of a root or a node. */
    public static byte[] readStoredNode(ObjectReader reader, ObjectRef ref) {
        try {
            return reader.readAll(ref);
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return reader.readAll(getSecondCopy(ref));
        }
    }

    private static ObjectRef getSecondCopy(ObjectRef ref) {
        return new ObjectRef(ref.key() + COPY_SUFFIX, ref.size(), ref.hash(), ref.indexHash());
    }

    /** Returns the content of the root or of a node. */
    public byte[] readNode(ObjectRef ref) {
        byte[] content = newNodes.get(ref);
        return content == null ? reader.readNode(ref) : content;
    }

    TreeNode loadNode(ObjectRef ref) {
        return TreeNode.decode(ref, readNode(ref));
    }

    private Stream<ObjectRef> streamDescendants(TreeNode node, String minKey) {
        return node.children().stream()
                .map(TreeNode.Child::ref)
                .filter(ref -> ref.key().compareTo(minKey) > 0)
                .flatMap(ref -> node.height() == 1
                        ? Stream.of(ref)
                        : Stream.concat(Stream.of(ref), streamDescendants(loadNode(ref), minKey)));
    }

    private @Nullable TreeEntry findFloor(TreeKey key) {
        TreeNode node = top;
        while (node.height() > 0) {
            node = loadNode(node.children().get(node.findChildIndex(key)).ref());
        }
        return node.entries().reversed().stream()
                .filter(entry -> entry.getKey().compareTo(key) <= 0)
                .findFirst()
                .orElse(null);
    }
}
