package com.hexmoor.server.ledger.checkpoint;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.ArchivedRecord;
import com.hexmoor.server.ledger.history.HistoryTip;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One ledger's accounts in the archive, exactly as they were after the positions at which every ledger takes such a
 * checkpoint. Any of them may be absent. Methods block, and throw ArchiveException.
 */
public final class CommonCheckpoints {
    /** A directory spans 2^34 positions, which keeps listings short. */
    private static final int DIRECTORY_SHIFT = 34;

    public static final String SUFFIX = ".accounts";

    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}" + Pattern.quote(SUFFIX));

    private final Archive archive;
    private final String root;

    /** The checkpoint that was read last, if that succeeded. */
    private volatile long intactPosition;

    public CommonCheckpoints(Archive archive, String ledgerCode) {
        this.archive = archive;
        root = "ledgers/" + ledgerCode + "/checkpoints/";
    }

    /** Returns the distance between common checkpoints, a power of two. */
    public static long getIntervalPositions(Settings settings) {
        return Long.highestOneBit(settings.get(SettingKeys.COMMON_CHECKPOINT_POSITIONS));
    }

    /** Returns the position of the last checkpoint at or before position, or 0 if there is none. */
    public long findAtOrBefore(long position) {
        String lastKey = getKey(position, SUFFIX);
        for (String directory : listNames(root).reversed()) {
            if (directory.matches("[0-9a-f]{8}/") && (root + directory).compareTo(lastKey) <= 0) {
                for (String name : listNames(root + directory).reversed()) {
                    if (NAME.matcher(name).matches() && parsePosition(name) <= position) {
                        return parsePosition(name);
                    }
                }
            }
        }
        return 0;
    }

    /** Returns the record that the last checkpoint names, or null unless that is intact, follows afterPosition and names one. */
    public @Nullable ArchivedRecord findLastRecord(long afterPosition) {
        long position = findAtOrBefore(Long.MAX_VALUE);
        if (position <= afterPosition) {
            return null;
        }
        String key = getKey(position, SUFFIX);
        try {
            ByteReader metadata = readObject(key, (_, _, _, _) -> {});
            metadata.readSizedBytes();
            HistoryTip tip = HistoryTip.decode(metadata);
            return tip.hasTime() ? new ArchivedRecord(key, tip.position(), tip.timeMillis()) : null;
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return null;
        }
    }

    /** Like {@link #findAtOrBefore}, but skips each damaged checkpoint, and passes its key to onDamage. */
    public long findIntactAtOrBefore(long position, Consumer<String> onDamage) {
        return findIntactAtOrBefore(position, _ -> false, onDamage);
    }

    /**
     * A checkpoint also counts as damaged if isContradicted accepts the tip of the history from which it was taken. A log that
     * was abandoned after a rollback has the same log id and keys.
     */
    public long findIntactAtOrBefore(long position, Predicate<HistoryTip> isContradicted, Consumer<String> onDamage) {
        long candidate = findAtOrBefore(position);
        while (candidate != intactPosition) {
            try {
                readAccounts(candidate, isContradicted, (_, _, _, _) -> {});
                break;
            } catch (ArchiveException failure) {
                if (failure.getKind() != ArchiveException.Kind.MISSING) {
                    throw failure;
                }
                // A checkpoint may also have been deleted since the listing.
                if (failure.getCause() instanceof CorruptDataException) {
                    onDamage.accept(getKey(candidate, SUFFIX));
                }
                candidate = findAtOrBefore(candidate - 1);
            }
        }
        return candidate;
    }

    /**
     * Visits every account of the checkpoint at position, in no order, and returns the sum of their opening balances.
     * If it throws, the visits so far are void. A damaged object counts as missing, because it says nothing about the caller's own files.
     */
    public BigInteger readAccounts(long position, AccountVisitor visitor) {
        return readAccounts(position, _ -> false, visitor);
    }

    private BigInteger readAccounts(long position, Predicate<HistoryTip> isContradicted, AccountVisitor visitor) {
        if (position == 0) {
            return BigInteger.ZERO;
        }
        String key = getKey(position, SUFFIX);
        intactPosition = 0;
        ByteReader metadata = readObject(key, visitor);
        BigInteger issued = new BigInteger(metadata.readSizedBytes());
        if (isContradicted.test(HistoryTip.decode(metadata))) {
            throw new ArchiveException(
                    ArchiveException.Kind.MISSING, key, new CorruptDataException("the object is of another log"));
        }
        intactPosition = position;
        return issued;
    }

    /** Returns the metadata that follows the key. */
    private ByteReader readObject(String key, AccountVisitor visitor) {
        try (var file = ArchiveCache.openSequential(archive, key)) {
            var metadata = new ByteReader(CheckpointStore.readFile(file, key, 1, visitor));
            if (!metadata.readString().equals(key)) {
                throw new CorruptDataException("the object is of another ledger or position");
            }
            return metadata;
        } catch (CorruptDataException cause) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, key, cause);
        }
    }

    /** Returns the metadata with which the file for {@link #upload} must be committed. tip is of a history with no record after position. */
    public byte[] createMetadata(long position, BigInteger issued, HistoryTip tip) {
        ByteWriter out = new ByteWriter().writeString(getKey(position, SUFFIX)).writeSizedBytes(issued.toByteArray());
        return new HistoryTip(tip.position(), tip.timeMillis(), position)
                .encode(out)
                .toByteArray();
    }

    /** Records that a replica other than the uploading one has accountHash at position. */
    public void confirmHash(long position, long accountHash) {
        archive.create(
                getHashKey(position, accountHash),
                ArchiveContent.of(new ByteWriter().writeLong(accountHash).toByteArray()));
    }

    /** Uploads the first file of a {@link CheckpointStore}, and returns false instead if accountHash is unconfirmed. */
    public boolean upload(long position, long accountHash, DiskFile file) {
        if (archive.getSize(getHashKey(position, accountHash)) == Archive.ABSENT) {
            return false;
        }
        archive.replace(getKey(position, SUFFIX), ArchiveContent.of(file));
        return true;
    }

    public void delete(long position) {
        archive.delete(getKey(position, SUFFIX));
    }

    private List<String> listNames(String directory) {
        return archive.list(directory, "", Integer.MAX_VALUE);
    }

    private String getHashKey(long position, long accountHash) {
        return getKey(position, "-%016x.hash".formatted(accountHash));
    }

    private String getKey(long position, String suffix) {
        return "%s%08x/%016x%s".formatted(root, position >>> DIRECTORY_SHIFT, position, suffix);
    }

    private static long parsePosition(String name) {
        return Long.parseLong(name, 0, 16, 16);
    }
}
