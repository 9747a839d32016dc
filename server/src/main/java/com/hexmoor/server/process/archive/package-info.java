/**
 * The archive's stores: S3 and a directory.
 *
 * <p>Each cluster has its own prefix. An object appears whole or not at all, and a failed call never counts as a
 * missing object. Methods block, and any thread may call them.
 */
package com.hexmoor.server.process.archive;
