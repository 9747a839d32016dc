/** A gateway's connection to the sequencers. */
@NullMarked
package com.hexmoor.server.gateway.sequencing;

import org.jspecify.annotations.NullMarked;
