package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Ancestors;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the tokens and the layout for an authorized caller. */
public final class TokenAdministration {
    private static final Pattern TOKEN_ID = Pattern.compile("[0-9]{1,18}");
    private static final Reply.Failure TOKEN_NOT_FOUND = new Reply.Failure(ErrorCode.NOT_FOUND, "no token has that id");
    private static final int MAX_LISTED_ROOT_COUNT = 20;

    /** The heap that a listed token and each of its ranges take, in the reply, its encoding and the HTTP API's copy together. */
    private static final long LISTED_TOKEN_BYTES = 512;

    private static final long LISTED_RANGE_BYTES = 128;
    private static final long PAGE_HEAP_DIVISOR = 8;
    private static final long MIN_PAGE_BYTES = 2 << 20;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final ReadPositions positions;
    private final TokenListPacer listPacer;

    public TokenAdministration(NodeRuntime runtime, Timers timers, SequencerClient sequencer, ReadPositions positions) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.positions = positions;
        listPacer = new TokenListPacer(runtime, timers);
    }

    static Reply.TokenInfo describeToken(Token token) {
        return new Reply.TokenInfo(
                Long.toString(token.id()),
                token.principal(),
                token.role(),
                token.scope().ranges(),
                token.expiresAtMillis());
    }

    void createToken(PendingCall call, Request.CreateToken request) {
        if (request.expiresAtMillis() <= runtime.getEpochMillis()) {
            call.sendFailure(
                    ErrorCode.INVALID_REQUEST,
                    "expires_at=" + Instant.ofEpochMilli(request.expiresAtMillis()) + " is in the past");
            return;
        }
        String secret = TokenSecrets.createSecret(runtime.getRandom());
        String hash = TokenSecrets.hashSecret(secret);
        Ancestors ancestors = call.getToken().role() == TokenRole.MEMBER_ADMIN && hasTokenAncestors()
                ? Ancestors.createForChild(call.getToken(), getTable()::isValid)
                : Ancestors.NONE;
        var command = new TokenCommand.Create(
                hash,
                request.principal(),
                request.role(),
                new Scope(request.scope()),
                request.expiresAtMillis(),
                ancestors);
        runWithCurrentTable(
                call,
                _ -> runCommand(call, command, () -> {
                    Token token = getTable().findByHash(hash);
                    return token == null
                            ? new Reply.Failure(ErrorCode.NOT_FOUND, "the new token has already been revoked")
                            : new Reply.CreatedToken(describeToken(token), secret);
                }));
    }

    void listTokens(PendingCall call, Request.ListTokens request) {
        runWithCurrentTable(call, _ -> listPacer.scheduleList(call, () -> sendPage(call, request)));
    }

    /** Returns the number of ranges that it has examined. */
    private long sendPage(PendingCall call, Request.ListTokens request) {
        Iterator<Token> candidates = streamCandidates(call.getToken(), getTable(), request)
                .filter(token ->
                        request.principal().isEmpty() || token.principal().equals(request.principal()))
                .iterator();
        int ledgerCount = runtime.getCluster().ledgers().size();
        var tokens = new ArrayList<Token>();
        long rangeCount = 0;
        while (tokens.size() < request.limit() && candidates.hasNext()) {
            Token token = candidates.next();
            rangeCount += token.scope().countExpandedRanges(ledgerCount);
            if (AccessPolicy.mayManage(call.getToken(), token)) {
                tokens.add(token);
            }
        }
        call.sendReply(describePage(tokens));
        return rangeCount;
    }

    /** A page that would not fit the heap is refused and not shortened, because clients take a short page for the last one. */
    private Reply describePage(List<Token> tokens) {
        int ledgerCount = runtime.getCluster().ledgers().size();
        long remainingBytes = Math.max(MIN_PAGE_BYTES, runtime.getMemoryBytes() / PAGE_HEAP_DIVISOR);
        for (int index = 0; index < tokens.size(); index++) {
            remainingBytes -= LISTED_TOKEN_BYTES
                    + LISTED_RANGE_BYTES * tokens.get(index).scope().countExpandedRanges(ledgerCount);
            if (remainingBytes < 0 && index > 0) {
                return new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "these tokens and their scopes are too large for one reply; list them with limit=" + index
                                + " or less");
            }
        }
        return describeTokens(tokens);
    }

    void revokeToken(PendingCall call, String tokenId) {
        runWithCurrentTable(call, table -> {
            Token caller = call.getToken();
            long id = TOKEN_ID.matcher(tokenId).matches() ? Long.parseLong(tokenId) : 0;
            Token token = findRevocableToken(caller, table, id);
            if (token == null && caller.role() == TokenRole.ADMIN) {
                List<Long> rootIds = table.findUncertainRoots(id);
                call.sendReply(rootIds.isEmpty() ? TOKEN_NOT_FOUND : describeUncertainRoots(id, rootIds));
            } else if (token == null || !AccessPolicy.mayManage(caller, token)) {
                call.sendReply(TOKEN_NOT_FOUND);
            } else {
                runCommand(call, createRevocation(caller, token), () -> describeRevocation(caller, token));
            }
        });
    }

    /** A revocation that may have missed descendants must not succeed. token is from before the revocation. */
    private Reply describeRevocation(Token caller, Token token) {
        long rootId = token.ancestors().getRootId();
        boolean isUncertain = caller.role() == TokenRole.ADMIN
                && token.role() == TokenRole.MEMBER_ADMIN
                && token.revoked()
                && getTable().findUncertainRoots(token.id()).contains(rootId);
        return isUncertain ? describeUncertainRoots(token.id(), List.of(rootId)) : describeTokens(List.of(token));
    }

    private static Reply describeUncertainRoots(long id, List<Long> rootIds) {
        return new Reply.Failure(
                ErrorCode.NOT_FOUND,
                "token " + id + " is revoked, but valid tokens that are over " + Ancestors.MAX_COUNT
                        + " generations deep may stem from it; to end them, revoke the token that an admin created for its principal, among the ids "
                        + rootIds.subList(0, Math.min(rootIds.size(), MAX_LISTED_ROOT_COUNT))
                        + (rootIds.size() > MAX_LISTED_ROOT_COUNT ? " and others" : ""));
    }

    /** For an admin, an evicted token exists while it has descendants, or they could hide it behind many revocations. */
    private static @Nullable Token findRevocableToken(Token caller, TokenTable table, long id) {
        Token token = table.findById(id);
        if (token != null || caller.role() != TokenRole.ADMIN) {
            return token;
        }
        return table.findDescendants(id).stream()
                .findFirst()
                .map(descendant -> new Token(
                        id,
                        "",
                        descendant.principal(),
                        descendant.principalNumber(),
                        TokenRole.MEMBER_ADMIN,
                        Scope.UNRESTRICTED,
                        true,
                        Token.NO_EXPIRY,
                        descendant.ancestors().retainRoot()))
                .orElse(null);
    }

    /**
     * No access that came from a member_admin token outlasts its revocation by someone else. A revocation by the token itself or by a descendant is a
     * rotation. A revoked token has no scope left to compare with a member's, so only an admin reaches its descendants.
     */
    private TokenCommand createRevocation(Token caller, Token token) {
        boolean isRotation = caller.id() == token.id() || caller.ancestors().containsId(token.id());
        boolean includesDescendants = token.role() == TokenRole.MEMBER_ADMIN
                && hasTokenAncestors()
                && (caller.role() == TokenRole.ADMIN || !(isRotation || token.revoked()));
        return includesDescendants
                ? new TokenCommand.RevokeWithDescendants(token.id())
                : new TokenCommand.Revoke(token.id());
    }

    private boolean hasTokenAncestors() {
        return runtime.getCluster().layout().clusterVersion() >= ClusterVersion.TOKEN_ANCESTORS;
    }

    void changeLayout(PendingCall call, byte[] proposal) {
        Supplier<Reply> createReply =
                () -> new Reply.CurrentLayout(runtime.getCluster().layout().toBytes());
        if (proposal.length == 0) {
            runWithCurrentTable(call, _ -> call.sendReply(createReply.get()));
            return;
        }
        try {
            Layout next = Layout.decode(new ByteReader(proposal));
            runWithCurrentTable(
                    call,
                    _ -> sequencer.proposeLayout(
                            call.getToken().id(),
                            next,
                            refusal -> call.sendReply(refusal == null ? createReply.get() : refusal)));
        } catch (MalformedDataException e) {
            call.sendFailure(ErrorCode.INVALID_REQUEST, "malformed layout: " + e.getMessage());
        }
    }

    private static Stream<Token> streamCandidates(Token caller, TokenTable table, Request.ListTokens request) {
        String principal = caller.role() == TokenRole.MEMBER_ADMIN ? caller.principal() : request.principal();
        return principal.isEmpty()
                ? table.streamValidTokens(request.afterId())
                : table.getValidTokens(table.findPrincipalNumber(principal)).stream()
                        .filter(token -> token.id() > request.afterId());
    }

    private Reply.Tokens describeTokens(List<Token> tokens) {
        return new Reply.Tokens(
                tokens.stream().map(TokenAdministration::describeToken).toList(),
                runtime.getCluster().ledgers().size());
    }

    private void runCommand(PendingCall call, TokenCommand command, Supplier<Reply> createReply) {
        sequencer.changeTokens(
                call.getToken().id(),
                command,
                refusal -> call.sendReply(refusal == null ? createReply.get() : refusal));
    }

    private TokenTable getTable() {
        return Objects.requireNonNull(sequencer.getTokenTable());
    }

    /**
     * Waits for the leader first. A command is then not queued during an outage, to take effect long after its
     * timeout, and a caller whose revocation this gateway had missed cannot create itself a new token.
     */
    private void runWithCurrentTable(PendingCall call, Consumer<TokenTable> action) {
        positions.resolvePosition(call, Request.LATEST, _ -> action.accept(getTable()));
    }
}
