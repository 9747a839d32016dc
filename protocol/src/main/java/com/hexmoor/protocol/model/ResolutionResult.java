package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.HoldState;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Resolution}.
 *
 * @param result if it is final, it has the position and time of the operation that resolved the hold
 * @param holdState the hold's final state; null unless result is final
 */
public record ResolutionResult(Result result, @Nullable HoldState holdState) {}
