package com.hexmoor.cli.verify;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Append-only partitions whose full blocks spill to one temporary file. One thread appends; afterwards any number may
 * read.
 */
final class PartitionedFile implements AutoCloseable {
    private record Block(long offset, int length) {}

    private record Partition(List<Block> blocks, ByteWriter tail) {}

    private final Partition[] partitions;
    private final int blockBytes;
    private @Nullable FileChannel channel;
    private long fileLength;

    PartitionedFile(int partitionCount, int blockBytes) {
        this.blockBytes = blockBytes;
        partitions = Stream.generate(() -> new Partition(new ArrayList<>(), new ByteWriter()))
                .limit(partitionCount)
                .toArray(Partition[]::new);
    }

    /** Returns the writer for the partition's next record, which will not span blocks. */
    ByteWriter startRecord(int partition) {
        ByteWriter tail = partitions[partition].tail;
        if (tail.getLength() >= blockBytes) {
            partitions[partition].blocks.add(writeBlock(tail));
            tail.clear();
        }
        return tail;
    }

    /** Calls readRecord, which consumes one record, for each record of the partition in order. */
    void readRecords(int partition, Consumer<ByteReader> readRecord) {
        ByteWriter tail = partitions[partition].tail;
        Stream.concat(
                        partitions[partition].blocks.stream().map(this::readBlock),
                        Stream.of(new ByteReader().wrap(tail.getArray(), 0, tail.getLength())))
                .forEachOrdered(in -> {
                    while (in.hasRemaining()) {
                        readRecord.accept(in);
                    }
                });
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    private Block writeBlock(ByteWriter bytes) {
        var block = new Block(fileLength, bytes.getLength());
        try {
            for (var buffer = ByteBuffer.wrap(bytes.getArray(), 0, block.length); buffer.hasRemaining(); ) {
                fileLength += getChannel().write(buffer);
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
        return block;
    }

    private ByteReader readBlock(Block block) {
        var bytes = new byte[block.length];
        try {
            for (var buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                if (getChannel().read(buffer, block.offset + buffer.position()) < 0) {
                    throw new EOFException("it ends within the block at offset=" + block.offset);
                }
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
        return new ByteReader(bytes);
    }

    private FileChannel getChannel() throws IOException {
        if (channel == null) {
            channel = FileChannel.open(Files.createTempFile("hexmoor-verify-", ""), READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }

    private static UncheckedIOException describeFailure(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file in " + System.getProperty("java.io.tmpdir") + " (" + cause.getMessage()
                        + "); -Djava.io.tmpdir in HEXMOOR_JAVA_OPTIONS selects another directory",
                cause);
    }
}
