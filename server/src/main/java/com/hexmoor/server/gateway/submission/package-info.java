/**
 * Takes an operation from its frame to its outcome.
 *
 * <p>An operation is refused only if it was never sequenced, and an outcome needs two computations. Everything runs
 * on the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.submission;

import org.jspecify.annotations.NullMarked;
