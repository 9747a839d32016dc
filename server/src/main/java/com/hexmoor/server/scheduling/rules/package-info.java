/** The stateless rules of operations, which execution and queries share. */
package com.hexmoor.server.scheduling.rules;
