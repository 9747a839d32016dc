package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives id files names that identify their content, and compares the two. Checks throw {@link CorruptDataException}. */
public final class IdFileVerifier {
    /** Sealed files and open summaries. */
    private static final Pattern HASHED_NAME = Pattern.compile("-(\\p{XDigit}{32})\\.(partition|summary|open-\\d+)$");

    private static final Pattern RUN_NAME = Pattern.compile("-(\\p{XDigit}{8})\\.run$");

    private IdFileVerifier() {}

    /** Reads all of a file whose path ends with its name in the index's directory. */
    public static void verifyFile(DiskFile handle, String path) {
        var file = new IdFile(path, handle);
        Matcher run = RUN_NAME.matcher(path);
        if (run.find()) {
            IdLayout.verifyPages(file, HexFormat.fromHexDigits(run.group(1)));
        } else if (path.endsWith(DigestFile.SUFFIX)) {
            DigestFile.verifyByName(file);
        } else if (path.endsWith(SealedName.PARTITION)) {
            checkHash(path, file, handle.getSize());
        } else {
            IdSummary.decode(file.readAll(), path);
        }
    }

    static String getRunName(String prefix, IdLayout layout) {
        return "%s-%08x.run".formatted(prefix, layout.fingerprint);
    }

    static String getOpenSummaryName(String prefix, byte[] content, int level) {
        return "%s-%s.open-%d".formatted(prefix, SealedName.hashContent(createReader(content), content.length), level);
    }

    /** Does nothing if name has no hash. */
    static void checkHash(String name, byte[] content) {
        checkHash(name, createReader(content), content.length);
    }

    static void checkHash(String name, IdLayout.PageReader reader, long size) {
        Matcher hashed = HASHED_NAME.matcher(name);
        if (hashed.find() && !SealedName.hashContent(reader, size).equals(hashed.group(1))) {
            throw new CorruptDataException("file " + name + " does not match its hash");
        }
    }

    private static IdLayout.PageReader createReader(byte[] content) {
        return (offset, target, length) -> System.arraycopy(content, (int) offset, target, 0, length);
    }
}
