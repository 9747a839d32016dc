/**
 * The hash tree of a ledger's archived objects. A committed manifest names its root, and so every byte under it.
 *
 * <p>Invariants: a tree is immutable, and a successor shares its unchanged nodes. A successor keeps every segment and id file,
 * and never adds a key that is garbage for an ancestor. Memory and the cost of an update are logarithmic in the entry count.
 *
 * <p>Trees are thread-safe and use no node runtime. Methods that read nodes block, and throw ArchiveException.
 */
@NullMarked
package com.hexmoor.server.objects.tree;

import org.jspecify.annotations.NullMarked;
