/**
 * Decides which log segments stay.
 *
 * <p>A segment stays while a ledger still needs it, within a limit in bytes. The decision runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.sequencer.retention;

import org.jspecify.annotations.NullMarked;
