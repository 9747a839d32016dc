/** Client connections and their output. */
@NullMarked
package com.hexmoor.server.gateway.connection;

import org.jspecify.annotations.NullMarked;
