package com.hexmoor.server.ledger.ids;

/** A local file that the {@link IdFileScrubber} reads in steps. */
interface VerifiableFile {

    /** For one pass over a file. */
    interface Verifier {
        /** Reads up to maxPageCount more pages, and throws a CorruptDataException if they fail a check. */
        void verifyPages(long maxPageCount);

        boolean isComplete();
    }

    IdFile file();

    Verifier createVerifier();
}
