package com.hexmoor.server.messages;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenLimits;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.schema.ExecuteCommand;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A change of the replicated state as a gateway sends it, and the rules that the leader checks against the end of its
 * log. A gateway's own checks see an older state, and do not see other gateways' commands.
 *
 * @param knownRevocationCount that of the gateway's token table when it created this command
 * @param entryType TOKEN_ENTRY or LAYOUT_ENTRY, whose log entry would hold payload; or TIME_ENTRY, with
 *     the time that the log must pass
 */
public record AdminCommand(long callerTokenId, long knownRevocationCount, int entryType, byte[] payload) {
    // These values are also the types of log entries.
    public static final int TOKEN_ENTRY = 5;
    public static final int LAYOUT_ENTRY = 6;
    public static final int TIME_ENTRY = 7;

    public ExecuteCommand toRequest(long requestId) {
        return ExecuteCommand.newBuilder()
                .setRequestId(requestId)
                .setCallerTokenId(callerTokenId)
                .setKnownRevocationCount(knownRevocationCount)
                .setEntryType(entryType)
                .setPayload(ByteString.copyFrom(payload))
                .build();
    }

    public static AdminCommand fromRequest(ExecuteCommand request) {
        return new AdminCommand(
                request.getCallerTokenId(),
                request.getKnownRevocationCount(),
                request.getEntryType(),
                request.getPayload().toByteArray());
    }

    /** Returns whether this is a repeat, or a layout that another change has preceded. Its caller sees the result. */
    public boolean isObsolete(TokenTable tokens, Layout layout) {
        return entryType == TOKEN_ENTRY
                ? applyTo(tokens).equals(tokens)
                : Layout.decode(new ByteReader(payload)).version() <= layout.version();
    }

    public Reply.@Nullable Failure findRefusal(TokenTable tokens, Layout layout, TokenLimits limits, long nowNanos) {
        if (!tokens.isValid(callerTokenId)) {
            return new Reply.Failure(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
        }
        if (entryType == TOKEN_ENTRY) {
            return findTokenRefusal(tokens, limits, nowNanos);
        }
        try {
            LayoutChanges.validateSuccessor(layout, Layout.decode(new ByteReader(payload)));
            return null;
        } catch (IllegalArgumentException e) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private Reply.@Nullable Failure findTokenRefusal(TokenTable tokens, TokenLimits limits, long nowNanos) {
        TokenTable changed = applyTo(tokens);
        if (changed.getRevocationCount() > tokens.getRevocationCount()) {
            String message = "this is the last unscoped admin token without an expiry; create another first";
            return changed.hasAdministrator() ? null : new Reply.Failure(ErrorCode.INVALID_REQUEST, message);
        }
        if (tokens.getRevocationCount() - knownRevocationCount > TokenTable.RETAINED_REVOCATION_COUNT) {
            return new Reply.Failure(
                    ErrorCode.TIMEOUT, "the creation was delayed, and its token may have been revoked since");
        }
        return limits.admitCreation(Objects.requireNonNull(tokens.findById(callerTokenId)), tokens, changed, nowNanos);
    }

    private TokenTable applyTo(TokenTable tokens) {
        return TokenCommand.decode(new ByteReader(payload)).applyTo(tokens);
    }
}
