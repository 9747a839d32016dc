/**
 * The stateless rules of operations, which execution and queries share.
 *
 * <p>They are pure functions, so any thread may call them.
 */
package com.hexmoor.server.scheduling.rules;
