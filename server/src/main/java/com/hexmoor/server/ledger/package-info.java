/** The ledger and standby roles. */
@NullMarked
package com.hexmoor.server.ledger;

import org.jspecify.annotations.NullMarked;
