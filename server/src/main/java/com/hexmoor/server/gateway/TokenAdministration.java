package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.auth.Scope;
import com.hexmoor.server.auth.Token;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.SequencerClient;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Creates, lists and revokes tokens for an authorized caller. */
final class TokenAdministration {
    private static final Pattern TOKEN_ID = Pattern.compile("[0-9]{1,18}");

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final ReadPositions positions;

    TokenAdministration(NodeRuntime runtime, SequencerClient sequencer, ReadPositions positions) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.positions = positions;
    }

    static Reply.TokenInfo describeToken(Token token) {
        return new Reply.TokenInfo(
                Long.toString(token.id()),
                token.principal(),
                token.role(),
                token.scope().ranges());
    }

    void createToken(PendingCall call, Request.CreateToken request) {
        String secret = TokenSecrets.createSecret(runtime.getRandom());
        var scope = new Scope(request.scope());
        runWithCurrentTable(
                call,
                table -> sequencer.createToken(
                        TokenSecrets.hashSecret(secret),
                        request.principal(),
                        request.role(),
                        scope,
                        token -> call.sendReply(new Reply.CreatedToken(describeToken(token), secret))));
    }

    void listTokens(PendingCall call) {
        runWithCurrentTable(
                call,
                table -> call.sendReply(new Reply.Tokens(table.getTokens().stream()
                        .filter(token -> !token.revoked())
                        .map(TokenAdministration::describeToken)
                        .toList())));
    }

    void revokeToken(PendingCall call, String tokenId) {
        runWithCurrentTable(call, table -> {
            Token token = TOKEN_ID.matcher(tokenId).matches() ? table.findById(Long.parseLong(tokenId)) : null;
            if (token == null) {
                call.sendFailure(ErrorCode.NOT_FOUND, "no token has that id");
            } else if (isLastAdministrator(token, table)) {
                String message = "token " + tokenId + " is the last unscoped admin token; create another first";
                call.sendFailure(ErrorCode.INVALID_REQUEST, message);
            } else {
                sequencer.revokeToken(
                        token.id(), revoked -> call.sendReply(new Reply.Tokens(List.of(describeToken(token)))));
            }
        });
    }

    private static boolean isLastAdministrator(Token candidate, TokenTable table) {
        return table.getTokens().stream()
                .filter(token -> !token.revoked()
                        && token.role() == TokenRole.ADMIN
                        && token.scope().isUnrestricted())
                .toList()
                .equals(List.of(candidate));
    }

    /**
     * Waits for the leader first. A command is then not queued during an outage, to take effect long after its
     * timeout, and a caller whose revocation this gateway had missed cannot create itself a new token.
     */
    private void runWithCurrentTable(PendingCall call, Consumer<TokenTable> action) {
        positions.resolvePosition(
                call, Request.LATEST, _ -> action.accept(Objects.requireNonNull(sequencer.getTokenTable())));
    }
}
