/**
 * Immutable archive objects that are addressed by their hashes.
 *
 * <p>Invariants: a key has only one valid content, so a write can repair an object but never displace one. A reader returns
 * only bytes that match an {@link com.hexmoor.server.objects.ObjectRef}. An object counts as stored only after it was read back.
 *
 * <p>Methods block, are thread-safe and use no node runtime. Nodes call them on background queues.
 */
@NullMarked
package com.hexmoor.server.objects;

import org.jspecify.annotations.NullMarked;
