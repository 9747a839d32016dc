/** Balance reads, queries and administrative requests. */
@NullMarked
package com.hexmoor.server.gateway.read;

import org.jspecify.annotations.NullMarked;
