package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A reusable view of a hold's record that two computations have confirmed, with the rules for who may see and resolve it. */
final class CommittedHold {
    /** The hold, with its resolver named. */
    final Operation operation = new Operation();

    long position;
    String principal = "";

    /** Returns the query for the resolution of the hold at holdPosition, as of minPosition or later. */
    static Query.Lookup createResolutionLookup(long holdPosition, long minPosition) {
        Operation resolution = new Operation().convertToResolution(HoldState.VOIDED, holdPosition, 0);
        return new Query.Lookup(
                minPosition,
                IdKeys.getSpace(TokenTable.SYSTEM_PRINCIPAL, resolution),
                IdKeys.getHigh(resolution),
                IdKeys.getLow(resolution));
    }

    /** Returns false if tokens is too old to name the submitter of record. */
    boolean tryLoad(RecordPage.Cursor record, @Nullable TokenTable tokens) {
        return tryLoad(record.getPosition(), record.wrapPayload(), tokens);
    }

    /** Like the other form, for the payload of the record at recordPosition. */
    boolean tryLoad(long recordPosition, ByteReader payload, @Nullable TokenTable tokens) {
        int submitter = Math.toIntExact(RecordPayload.decodeOperation(payload, operation));
        String name = tokens == null ? null : tokens.findPrincipalName(submitter);
        if (name == null) {
            return false;
        }
        operation.resolver = operation.resolver.isEmpty() ? name : operation.resolver;
        position = recordPosition;
        principal = name;
        return true;
    }

    boolean allowsResolution(Token token, boolean isPost) {
        boolean isUnscopedAdmin =
                token.role().includes(TokenRole.ADMIN) && token.scope().isUnrestricted();
        return token.principal().equals(operation.resolver) || (isUnscopedAdmin && !isPost);
    }

    boolean isVisibleTo(Token token) {
        return token.principal().equals(operation.resolver)
                || IntStream.range(0, operation.legCount).anyMatch(leg -> isInScope(token, leg));
    }

    boolean isInScope(Token token, int leg) {
        return token.scope().allowsAccount(operation.legLedgers[leg], operation.legAccounts[leg]);
    }

    /** Replaces operation by its resolution, and returns the encoding of that. */
    byte[] encodeResolution(HoldState requestedState, long postedAmount) {
        var out = new ByteWriter(128);
        OperationCodec.encode(operation.convertToResolution(requestedState, position, postedAmount), out);
        return out.toByteArray();
    }
}
