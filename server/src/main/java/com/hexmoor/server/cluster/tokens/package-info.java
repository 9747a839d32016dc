/**
 * Access tokens, their scopes, and the policy that decides what they allow.
 *
 * <p>Only the hash of a token's secret is stored. The table changes only through the log, on the node thread. Each version
 * is immutable, and a change costs about the same at any size. A principal keeps its number forever.
 */
package com.hexmoor.server.cluster.tokens;
