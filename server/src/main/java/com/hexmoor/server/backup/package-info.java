/** Uploads common checkpoints and snapshots to the archive, and restores the ledgers from it. */
package com.hexmoor.server.backup;
