package com.hexmoor.server.ledger.recovery;

import java.util.Locale;

/** One set of a replica's files under the directory root. */
public record Generation(String root, int number) {
    public String getDirectory(ReplicaPart part) {
        return root + "/" + part.name().toLowerCase(Locale.ROOT) + "-" + number;
    }
}
