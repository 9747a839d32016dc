package com.hexmoor.server.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The location of an archive. */
public sealed interface ArchiveUrl {
    String SYNTAX = "file:PATH or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME], without credentials";

    record Directory(String path) implements ArchiveUrl {
        /** Returns the URL of this directory, with a relative path resolved against the working directory. */
        public String formatAbsoluteUrl() {
            return "file:" + Path.of(path).toUri().getRawPath().replaceFirst("(?<=.)/$", "");
        }
    }

    /** A location in a bucket; prefix is empty or ends in "/". */
    record Bucket(
            String name,
            String prefix,
            @Nullable URI endpoint,
            @Nullable String region) implements ArchiveUrl {}

    /** Throws IllegalArgumentException unless text has the {@link #SYNTAX}. The message omits text, which may be secret. */
    static ArchiveUrl parse(String text) {
        ArchiveUrl url = parseOrNull(text);
        if (url == null) {
            throw new IllegalArgumentException("an archive URL must be " + SYNTAX);
        }
        if (url instanceof Bucket bucket && bucket.name().endsWith("--x-s3")) {
            throw new IllegalArgumentException(
                    "an archive needs a general purpose bucket, because a directory bucket lists its keys in no order");
        }
        return url;
    }

    private static @Nullable ArchiveUrl parseOrNull(String text) {
        try {
            URI uri = new URI(text.replace(" ", "%20"));
            if (uri.isOpaque() && "file".equals(uri.getScheme()) && uri.getFragment() == null) {
                return new Directory(uri.getSchemeSpecificPart());
            }
            if (uri.isOpaque() || uri.getFragment() != null) {
                return null;
            }
            if ("file".equals(uri.getScheme())) {
                return uri.getAuthority() == null && uri.getQuery() == null ? new Directory(uri.getPath()) : null;
            }
            return "s3".equals(uri.getScheme()) ? parseBucket(uri) : null;
        } catch (URISyntaxException _) {
            return null;
        }
    }

    private static @Nullable Bucket parseBucket(URI uri) throws URISyntaxException {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter :
                uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (!parameter.matches("region=.+|endpoint=https?://[^@]+") || parameters.put(parts[0], parts[1]) != null) {
                return null;
            }
        }
        if (uri.getAuthority() == null || !uri.getAuthority().matches("[\\w.-]+")) {
            return null;
        }
        String prefix = uri.getPath().replaceAll("^/+|/+$", "");
        String endpoint = parameters.get("endpoint");
        return new Bucket(
                uri.getAuthority(),
                prefix.isEmpty() ? "" : prefix + "/",
                endpoint == null ? null : new URI(endpoint),
                parameters.get("region"));
    }
}
