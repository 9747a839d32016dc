/** Lookups that keep old retries, and ids that cannot be checked now, out of the log. */
package com.hexmoor.server.gateway.retry;
