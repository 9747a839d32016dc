/** A replica's use of the archive. */
@NullMarked
package com.hexmoor.server.ledger.archive;

import org.jspecify.annotations.NullMarked;
