/**
 * The manifests in a store, and a ledger node's view of the committed ones.
 *
 * <p>An archived byte is used only if a chain of hashes leads to it from a manifest that the log has committed. A ledger node
 * writes to a store only while that store has the manifest which the leader has named, and deletes a local file only if two zones
 * have read the store's id.
 *
 * <p>{@link com.hexmoor.server.objects.manifest.RootClient} belongs to the node thread. The other classes are immutable, and
 * their methods that take a store block.
 */
@NullMarked
package com.hexmoor.server.objects.manifest;

import org.jspecify.annotations.NullMarked;
