/** The HTTP server of every node. */
@NullMarked
package com.hexmoor.server.process.http;

import org.jspecify.annotations.NullMarked;
