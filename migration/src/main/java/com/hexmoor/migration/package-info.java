/**
 * Converts data directories and archives of format versions 1 to 3. Only a node's start, {@code prepare-upgrade} and
 * {@code restore} call it.
 *
 * <ul>
 *   <li>Only operations, outcomes and log cursors are taken from old files. The live engine derives everything else.
 *   <li>No old file or object is changed. A replica switches to its new files by creating one marker file.
 *   <li>Every step can be repeated after a crash.
 * </ul>
 *
 * <p>All methods block. One thread migrates one replica, and runs that replica's background tasks too.
 */
package com.hexmoor.migration;
