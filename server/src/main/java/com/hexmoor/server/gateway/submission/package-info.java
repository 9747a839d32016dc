/** Takes an operation from its frame to its outcome. */
@NullMarked
package com.hexmoor.server.gateway.submission;

import org.jspecify.annotations.NullMarked;
