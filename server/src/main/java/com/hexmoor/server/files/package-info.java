/** The framing, hashing and background queue that the stores on a node's disk share. */
@NullMarked
package com.hexmoor.server.files;

import org.jspecify.annotations.NullMarked;
