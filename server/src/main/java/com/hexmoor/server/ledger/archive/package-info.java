/**
 * A replica's use of the archive.
 *
 * <p>A local file is deleted only once a committed manifest leads to its archived copy. Decisions run on the node
 * thread, and calls of the archive on background threads.
 */
@NullMarked
package com.hexmoor.server.ledger.archive;

import org.jspecify.annotations.NullMarked;
