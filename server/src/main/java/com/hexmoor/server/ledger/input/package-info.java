/** A replica's received input, and the loop that executes it. */
package com.hexmoor.server.ledger.input;
