/** The stateless rules of operations, which execution and queries share. */
package com.hexmoor.server.engine.rules;
