/**
 * Access tokens, their scopes, and the policy that decides what they allow.
 *
 * <p>Only the hash of a token's secret is stored. The table changes only through the log, on the node thread.
 */
package com.hexmoor.server.cluster.tokens;
