/**
 * Restores a cluster from its archive.
 *
 * <ul>
 *   <li>A restored byte is reached by a chain of hashes from the source's head manifest, or from a root that descends from that
 *       manifest's in the same branch of the log.
 *   <li>Every restored record was computed twice: by two zones, or by one copy and then by the restore.
 *   <li>No token is valid that was revoked before the restored position.
 *   <li>All ledgers end at one position, and the log has no gap through it.
 *   <li>Objects keep their keys. The package only reads the source.
 * </ul>
 *
 * <p>All methods block, and throw ArchiveException if a store is unavailable. Only the caller's ItemMapper adds threads.
 */
package com.hexmoor.server.backup;
