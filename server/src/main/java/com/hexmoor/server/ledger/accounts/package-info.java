/**
 * A ledger's account table.
 *
 * <p>One thread at a time uses a table.
 */
@NullMarked
package com.hexmoor.server.ledger.accounts;

import org.jspecify.annotations.NullMarked;
