package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The deadline and the resolver of a hold. In an approval, until is the latest deadline that a hold may have.
 *
 * @param resolver null for the submitter
 */
public record HoldTerms(Instant until, @Nullable String resolver) {}
