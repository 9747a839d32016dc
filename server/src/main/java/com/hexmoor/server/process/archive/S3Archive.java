package com.hexmoor.server.process.archive;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.ArchiveException.Kind;
import com.hexmoor.server.runtime.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An archive in an S3-compatible bucket. An object is one PUT, which the store checks against the client's checksum and
 * shows whole or not at all, so no partial upload remains. The client retries transient failures.
 */
final class S3Archive implements Archive {
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Duration UPLOAD_STALL_TIMEOUT = Duration.ofSeconds(30);

    private interface Call<T> {
        T run(S3Client client) throws IOException;
    }

    private final ArchiveUrl.Bucket bucket;
    private final String prefix;
    private final Duration stallTimeout;
    private final Function<ArchiveUrl.Bucket, S3Client> createClient;
    private @Nullable S3Client sharedClient;

    S3Archive(ArchiveUrl.Bucket bucket, String subdirectory) {
        this(bucket, subdirectory, UPLOAD_STALL_TIMEOUT, S3Clients::createClient);
    }

    S3Archive(
            ArchiveUrl.Bucket bucket,
            String subdirectory,
            Duration stallTimeout,
            Function<ArchiveUrl.Bucket, S3Client> createClient) {
        this.stallTimeout = stallTimeout;
        this.createClient = createClient;
        this.bucket = bucket;
        prefix = bucket.prefix() + subdirectory;
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        return write(key, content, "*");
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        write(key, content, null);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        // A read of 0 bytes only checks that the object exists, because an empty range cannot be expressed, and a store
        // answers an invalid one with the whole object.
        if (length == 0 ? getSize(key) == ABSENT : !readRange(key, objectOffset, target, offset, length)) {
            throw new ArchiveException(Kind.MISSING, key, null);
        }
    }

    /** One request, so that the rate does not depend on the round trip. A cut body is not retried. */
    @Override
    public void readPieces(String key, PieceConsumer consumer) {
        runCall(key, client -> {
            try (InputStream body =
                    client.getObject(request -> request.bucket(bucket.name()).key(prefix + key))) {
                var piece = new byte[MAX_PIECE_BYTES];
                long objectOffset = 0;
                for (int length = piece.length; length == piece.length; objectOffset += length) {
                    length = body.readNBytes(piece, 0, piece.length);
                    consumer.acceptPiece(objectOffset, piece, length);
                }
                return objectOffset;
            }
        });
    }

    @Override
    public byte[] readAll(String key) {
        return runCall(
                key,
                client -> client.getObjectAsBytes(
                                request -> request.bucket(bucket.name()).key(prefix + key))
                        .asByteArrayUnsafe());
    }

    @Override
    public long getSize(String key) {
        return runCall(key, client -> {
            try {
                return Objects.requireNonNull(
                        client.headObject(
                                        request -> request.bucket(bucket.name()).key(prefix + key))
                                .contentLength(),
                        "the reply to HEAD has no Content-Length");
            } catch (NoSuchKeyException _) {
                // A reply to HEAD has no error code, so a missing bucket looks the same.
                // HeadBucket would need access beyond the prefix.
                client.listObjectsV2(request ->
                        request.bucket(bucket.name()).prefix(prefix + key).maxKeys(1));
                return ABSENT;
            }
        });
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        String parent = directory.isEmpty() ? prefix : prefix + directory.replaceFirst("/?$", "/");
        return runCall(
                directory,
                client -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket.name())
                                .prefix(parent)
                                .delimiter("/")
                                .startAfter(startAfter.isEmpty() ? null : parent + startAfter)
                                .maxKeys(Math.clamp(limit, 1, 1000)))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                        page.contents().stream().map(S3Object::key),
                                        page.commonPrefixes().stream().map(CommonPrefix::prefix))
                                .sorted())
                        .map(key -> key.substring(parent.length()))
                        .filter(name -> name.compareTo(startAfter) > 0)
                        .limit(limit)
                        .toList());
    }

    @Override
    public void delete(String key) {
        runCall(
                key,
                client -> client.deleteObject(
                        request -> request.bucket(bucket.name()).key(prefix + key)));
    }

    private boolean write(String key, ArchiveContent content, @Nullable String ifNoneMatch) {
        // MinIO closes the connection of a PUT that it refuses unread, which fails a later call unless the client
        // expects it.
        Map<String, List<String>> headers = ifNoneMatch == null ? Map.of() : Map.of("Connection", List.of("close"));
        return runCall(
                key,
                client -> new MonitoredUpload(content, stallTimeout).runUpload(monitored -> {
                    try {
                        client.putObject(
                                request -> request.bucket(bucket.name())
                                        .key(prefix + key)
                                        .ifNoneMatch(ifNoneMatch)
                                        .overrideConfiguration(configuration -> configuration.headers(headers)),
                                RequestBody.fromContentProvider(
                                        monitored.streams()::get, monitored.size(), "application/octet-stream"));
                        return true;
                    } catch (S3Exception e) {
                        if (ifNoneMatch != null && e.statusCode() == PRECONDITION_FAILED) {
                            return false;
                        }
                        throw e;
                    }
                }));
    }

    private boolean readRange(String key, long objectOffset, byte[] target, int offset, int length) {
        String range = "bytes=" + objectOffset + "-" + (objectOffset + length - 1);
        return runCall(key, client -> {
            try {
                return client.getObject(
                        request ->
                                request.bucket(bucket.name()).key(prefix + key).range(range),
                        (response, body) -> {
                            if (response.contentRange() == null && objectOffset > 0) {
                                body.abort();
                                throw NonRetryableException.builder()
                                        .message("the store ignored the range " + range)
                                        .build();
                            }
                            try {
                                return body.readNBytes(target, offset, length) == length;
                            } catch (IOException e) {
                                // The connection ended before the stated length. The client retries only this
                                // exception.
                                throw RetryableException.create("the body of the range " + range + " is incomplete", e);
                            }
                        });
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return false;
                }
                throw e;
            }
        });
    }

    private <T> T runCall(String key, Call<T> call) {
        try {
            return call.run(getClient());
        } catch (NoSuchKeyException e) {
            throw new ArchiveException(Kind.MISSING, key, e);
        } catch (InvalidObjectStateException coldStorage) {
            // No retry helps, and the store serves the other objects.
            throw new ArchiveException(
                    Kind.MISSING, key + " (in a cold storage class; restore it in the store)", coldStorage);
        } catch (ArchiveException | CorruptDataException failureOfContent) {
            throw failureOfContent;
        } catch (RuntimeException | IOException e) {
            // These count as an unavailable store, because the client's credential providers throw
            // IllegalStateException and IllegalArgumentException.
            throw new ArchiveException(Kind.UNAVAILABLE, key, e);
        }
    }

    /** Loading the client is slow, so the first call pays for it instead of the node's start. */
    private synchronized S3Client getClient() {
        if (sharedClient == null) {
            sharedClient = createClient.apply(bucket);
        }
        return sharedClient;
    }
}
