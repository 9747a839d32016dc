package com.hexmoor.server.simulation;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.ArchiveException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A cluster's archive in memory, which can be down, slow, full or damaged. */
public final class SimulatedArchive implements Archive {
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final RandomGenerator random;
    private double failureProbability;
    private Consumer<String> writeListener = _ -> {};
    private Predicate<String> hasDamagedResponse = _ -> false;
    private Consumer<String> readListener = _ -> {};
    private StoreState storeState = StoreState.PERMANENT;
    private long maxObjectBytes = MAX_OBJECT_BYTES;
    private boolean isFull;
    private long callNanos;
    private long totalCallNanos;
    private long callCount;
    private long readByteCount;

    private UnaryOperator<String> listingDamage = UnaryOperator.identity();

    public SimulatedArchive(RandomGenerator random) {
        this.random = random;
    }

    /** Makes this share of calls fail; 1 is an outage. Below 1, a failed write may have taken effect. */
    public void setFailureProbability(double failureProbability) {
        this.failureProbability = failureProbability;
    }

    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** Sets the time for which each call blocks its background queue. */
    public void setCallNanos(long callNanos) {
        this.callNanos = callNanos;
    }

    /** Sets an action that receives the key of each object right after it is stored. */
    public void setWriteListener(Consumer<String> writeListener) {
        this.writeListener = writeListener;
    }

    /** Flips a bit in each response for which hasDamagedResponse accepts the key. The objects stay intact. */
    public void setDamagedResponses(Predicate<String> hasDamagedResponse) {
        this.hasDamagedResponse = hasDamagedResponse;
    }

    /** Applies listingDamage to each name that a listing returns. */
    public void setListingDamage(UnaryOperator<String> listingDamage) {
        this.listingDamage = listingDamage;
    }

    /** Sets an action that receives the key of each object right before it is read. */
    public void setReadListener(Consumer<String> readListener) {
        this.readListener = readListener;
    }

    /** Leaves an empty mount point, and returns the action that mounts the volume over whatever is written there. */
    public Runnable unmountVolume() {
        var volume = new TreeMap<>(objects);
        objects.clear();
        storeState = StoreState.MISSING;
        return () -> {
            objects.clear();
            objects.putAll(volume);
            storeState = StoreState.PERMANENT;
        };
    }

    public void setMaxObjectBytes(long maxObjectBytes) {
        this.maxObjectBytes = maxObjectBytes;
    }

    public void setStoreState(StoreState storeState) {
        this.storeState = storeState;
    }

    @Override
    public long getMaxObjectBytes() {
        return maxObjectBytes;
    }

    @Override
    public StoreState getStoreState() {
        return storeState;
    }

    @Override
    public void createProvisionalStore() {
        storeState = storeState == StoreState.MISSING ? StoreState.PROVISIONAL : storeState;
    }

    /** Returns the stored objects, which a test may remove or damage. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    public long getCallCount() {
        return callCount;
    }

    public long getReadByteCount() {
        return readByteCount;
    }

    long getTotalCallNanos() {
        return totalCallNanos;
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        if (objects.containsKey(key)) {
            startCall(key);
            return false;
        }
        replace(key, content);
        return true;
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        startCall(key);
        if (isFull || content.size() > maxObjectBytes) {
            throw new ArchiveException(Kind.UNAVAILABLE, key, null);
        }
        try (InputStream source = content.streams().get()) {
            objects.put(key, source.readAllBytes());
        } catch (IOException | UncheckedIOException e) {
            throw new ArchiveException(Kind.UNAVAILABLE, key, e);
        }
        writeListener.accept(key);
        injectFailure(key);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        byte[] bytes = getObject(key);
        if (objectOffset + length > bytes.length) {
            throw new ArchiveException(Kind.MISSING, key, null);
        }
        readByteCount += length;
        System.arraycopy(bytes, (int) objectOffset, target, offset, length);
        if (length > 0 && hasDamagedResponse.test(key)) {
            target[offset + length - 1] ^= 1;
        }
    }

    @Override
    public byte[] readAll(String key) {
        byte[] bytes = getObject(key).clone();
        readByteCount += bytes.length;
        if (bytes.length > 0 && hasDamagedResponse.test(key)) {
            bytes[bytes.length - 1] ^= 1;
        }
        return bytes;
    }

    @Override
    public long getSize(String key) {
        startCall(key);
        byte[] bytes = objects.get(key);
        return bytes == null ? ABSENT : bytes.length;
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        startCall(directory);
        String parent = directory.isEmpty() || directory.endsWith("/") ? directory : directory + "/";
        return objects.subMap(parent, parent + Character.MAX_VALUE).keySet().stream()
                .map(key -> key.substring(parent.length()))
                .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/') + 1) : name)
                .distinct()
                .filter(name -> name.compareTo(startAfter) > 0)
                .limit(limit)
                .map(listingDamage)
                .toList();
    }

    @Override
    public void delete(String key) {
        startCall(key);
        objects.remove(key);
    }

    private byte[] getObject(String key) {
        readListener.accept(key);
        startCall(key);
        byte[] bytes = objects.get(key);
        if (bytes == null) {
            throw new ArchiveException(Kind.MISSING, key, null);
        }
        return bytes;
    }

    private void startCall(String key) {
        callCount++;
        totalCallNanos += callNanos;
        injectFailure(key);
    }

    private void injectFailure(String key) {
        if (storeState == StoreState.MISSING || (failureProbability > 0 && random.nextDouble() < failureProbability)) {
            throw new ArchiveException(Kind.UNAVAILABLE, key, null);
        }
    }
}
