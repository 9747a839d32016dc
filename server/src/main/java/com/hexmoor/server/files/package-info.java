/**
 * The framing, hashing and background queue that the stores on a node's disk share.
 *
 * <p>A block is used only if its checksum matches. Blocking calls belong on background threads.
 */
@NullMarked
package com.hexmoor.server.files;

import org.jspecify.annotations.NullMarked;
