package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.Archive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which objects can be deleted. Each deletable key has an <em>epoch</em>: a generation or a position. A successor
 * of a tree adds only keys whose epoch is beyond that tree's, so an unreferenced key that is not can never be referenced again,
 * however late its deletion arrives. The successor of a lost tree starts its positions again, so its keys have a later
 * <em>incarnation</em>, and no earlier tree finds them to be garbage. Segments and id files are never garbage.
 */
public final class TreeGarbage {
    private static final int DIGIT_COUNT = 16;
    private static final int LIST_PAGE_NAMES = 1000;
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}-(.+-)?[0-9a-f]{64}(\\.accounts)?");
    private static final Pattern TAIL_NAME = Pattern.compile("([0-7][0-9a-f]{15}-){2}(i[0-9a-f]{16}-)?[0-9a-f]{64}");
    private static final Pattern DEPENDENT_SUFFIX = Pattern.compile("\\.(index|copy|part-[0-9]+)$");

    private TreeGarbage() {}

    /** Lists store, and returns the keys that neither tree nor any successor of it references. */
    public static List<String> findGarbage(Archive store, LedgerTree tree) {
        Stream<ObjectRef> entryObjects = Arrays.stream(EntryKind.values())
                .filter(kind -> !kind.isPermanent())
                .flatMap(tree::streamEntries)
                .flatMap(entry -> entry.objects().stream());
        Set<String> referencedKeys = Stream.concat(tree.streamNodes(), entryObjects)
                .map(ObjectRef::key)
                .collect(Collectors.toSet());
        var epochs = new TreeMap<>(Map.of(
                ObjectKeys.TAILS, getEpoch(tree, EntryKind.TAIL),
                ObjectKeys.CHECKPOINTS, getEpoch(tree, EntryKind.CHECKPOINT),
                ObjectKeys.SNAPSHOTS, getEpoch(tree, EntryKind.SNAPSHOT),
                ObjectKeys.NODES, tree.getGeneration(),
                ObjectKeys.ROOTS, tree.getGeneration()));
        // An operator may be putting the nodes of a lost tree back.
        ObjectRef lostRoot = tree.findLostRoot();
        long keptGeneration = lostRoot == null ? -1 : ObjectKeys.parseGeneration(lostRoot);
        var garbage = new ArrayList<String>();
        epochs.forEach((directoryName, epoch) -> {
            String directory = tree.getKeys().getDirectory(directoryName);
            boolean hasNodes = directoryName.equals(ObjectKeys.NODES) || directoryName.equals(ObjectKeys.ROOTS);
            streamNames(store, directory, "").forEach(name -> {
                String objectName = DEPENDENT_SUFFIX.matcher(name).replaceFirst("");
                long objectEpoch = parseEpoch(directoryName, objectName);
                if (objectEpoch <= epoch
                        && ObjectKeys.parseIncarnation(objectName) <= tree.getIncarnation()
                        && !(hasNodes && objectEpoch <= keptGeneration)
                        && !referencedKeys.contains(directory + objectName)) {
                    garbage.add(directory + name);
                }
            });
        });
        return garbage;
    }

    /** Returns whether a successor of tree may add entry, because none of its objects can have been found to be garbage. */
    public static boolean isAddable(LedgerTree tree, TreeEntry entry) {
        return entry.kind().isPermanent()
                || (entry.ordinal() > getEpoch(tree, entry.kind())
                        && entry.objects().stream()
                                .allMatch(ref -> ObjectKeys.parseIncarnation(ref.key()) >= tree.getIncarnation()));
    }

    /** Returns whether successor has the incarnation of tree, and no lower epoch. */
    public static boolean keepsEpochs(LedgerTree tree, LedgerTree successor) {
        return successor.getGeneration() > tree.getGeneration()
                && successor.getIncarnation() == tree.getIncarnation()
                && Arrays.stream(EntryKind.values())
                        .allMatch(kind -> getEpoch(successor, kind) >= getEpoch(tree, kind));
    }

    static Stream<String> streamNames(Archive store, String directory, String startAfter) {
        return Stream.iterate(
                        store.list(directory, startAfter, LIST_PAGE_NAMES),
                        page -> !page.isEmpty(),
                        page -> page.size() < LIST_PAGE_NAMES
                                ? List.of()
                                : store.list(directory, page.getLast(), LIST_PAGE_NAMES))
                .flatMap(List::stream);
    }

    private static long getEpoch(LedgerTree tree, EntryKind kind) {
        return kind == EntryKind.TAIL ? tree.getEnd().position() : tree.getLastPosition(kind);
    }

    /** Returns Long.MAX_VALUE for a name of another form, so that its object stays. */
    private static long parseEpoch(String directoryName, String name) {
        boolean isTail = directoryName.equals(ObjectKeys.TAILS);
        int offset = isTail ? DIGIT_COUNT + 1 : 0;
        return (isTail ? TAIL_NAME : NAME).matcher(name).matches()
                ? HexFormat.fromHexDigitsToLong(name, offset, offset + DIGIT_COUNT)
                : Long.MAX_VALUE;
    }
}
