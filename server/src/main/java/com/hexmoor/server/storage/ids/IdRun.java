package com.hexmoor.server.storage.ids;

/** An immutable local file of entries sorted by key. Any thread may read it. */
record IdRun(IdFile file, IdLayout layout) implements IdSource {
    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        layout.readRange(file, file.name, fromKey, toKey, into);
    }

    @Override
    public void visitRange(long fromKey, long toKey, IdEntries scratch, Runnable onPart) {
        scratch.count = 0;
        layout.readRange(file, file.name, fromKey, toKey, scratch, () -> {
            onPart.run();
            scratch.count = 0;
        });
    }
}
