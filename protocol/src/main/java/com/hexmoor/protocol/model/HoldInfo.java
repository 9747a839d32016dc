package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.HoldState;
import java.time.Instant;
import java.util.List;

/**
 * A committed hold as of position.
 *
 * @param hold the hold's own position
 * @param heldLegs the legs that the token may see
 * @param resolutionPosition 0 while the state is HELD
 * @param partialAmount the amount of a partial post, otherwise 0
 */
public record HoldInfo(
        long position,
        long hold,
        TransferId transferId,
        String principal,
        String resolver,
        Instant until,
        List<Leg> heldLegs,
        HoldState state,
        long resolutionPosition,
        long partialAmount) {}
