/** A ledger's account table. */
@NullMarked
package com.hexmoor.server.ledger.accounts;

import org.jspecify.annotations.NullMarked;
