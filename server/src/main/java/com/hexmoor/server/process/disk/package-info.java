/**
 * A node's locked data directory and its files.
 *
 * <p>After a failed sync the node does not restart by itself, because the page cache may have data that the disk
 * lacks. Any thread may use a file, and none may be interrupted while it does.
 */
package com.hexmoor.server.process.disk;
