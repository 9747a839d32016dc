/** Access tokens, their scopes, and the policy that decides what they allow. */
package com.hexmoor.server.cluster.tokens;
