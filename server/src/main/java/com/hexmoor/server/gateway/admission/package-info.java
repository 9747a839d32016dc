/** Decides which operations enter the log. */
@NullMarked
package com.hexmoor.server.gateway.admission;

import org.jspecify.annotations.NullMarked;
