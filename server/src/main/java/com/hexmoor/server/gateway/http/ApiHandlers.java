package com.hexmoor.server.gateway.http;

import static com.hexmoor.server.process.http.JsonResponses.respondWithFields;
import static com.hexmoor.server.process.http.JsonResponses.respondWithValue;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.json.ApprovalJson;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.json.OperationJson;
import com.hexmoor.protocol.json.ParsedOperation;
import com.hexmoor.protocol.json.RequestJson;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.StatementPage;
import com.hexmoor.protocol.model.StatementQuery;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.process.http.HttpResponses;
import com.hexmoor.server.process.http.JsonResponses;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The routes of the HTTP API. Each translates a request into one call of the Java client. */
final class ApiHandlers {
    static final List<Route> ROUTES = List.of(
            new Route(
                    POST,
                    "/v1/transfers",
                    request -> request.handleBody(body -> submitAll(
                            request, OperationJson.parseTransfers(body, request.exchange()::reserveParsedBytes)))),
            new Route(
                    POST,
                    "/v1/accounts",
                    request -> request.handleBody(body -> submitAll(request, OperationJson.parseOpenings(body)))),
            new Route(POST, "/v1/balances", request -> request.handleBody(body -> readBalances(request, body))),
            new Route(GET, "/v1/ledgers", ApiHandlers::listLedgers, "position", "at"),
            new Route(GET, "/v1/ledgers/{ledger}", ApiHandlers::readLedger, "position", "at"),
            new Route(GET, "/v1/ledgers/{ledger}/transfers/{id}", ApiHandlers::lookupTransfer, "principal"),
            new Route(
                    GET,
                    "/v1/ledgers/{ledger}/accounts",
                    ApiHandlers::listAccounts,
                    "position",
                    "at",
                    "cursor",
                    "limit"),
            new Route(GET, "/v1/ledgers/{ledger}/accounts/{account}", ApiHandlers::readAccount, "min_position"),
            new Route(
                    PATCH,
                    "/v1/ledgers/{ledger}/accounts/{account}",
                    request -> request.handleBody(body -> updateAccount(request, body))),
            new Route(
                    GET,
                    "/v1/ledgers/{ledger}/accounts/{account}/entries",
                    ApiHandlers::readStatement,
                    "from",
                    "to",
                    "cursor",
                    "limit"),
            new Route(
                    POST,
                    "/v1/resolutions",
                    request -> request.handleBody(body -> HoldHandlers.resolveHolds(request, body))),
            new Route(GET, "/v1/ledgers/{ledger}/holds/{position}", HoldHandlers::readHold),
            new Route(GET, "/v1/ledgers/{ledger}/accounts/{account}/holds", HoldHandlers::listHolds, "cursor", "limit"),
            new Route(GET, "/v1/events", EventHandler::readEvents, "cursor", "from", "wait_ms", "ledgers", "limit"),
            new Route(GET, "/v1/log", ApiHandlers::readLog, "from", "limit"),
            new Route(POST, "/v1/tokens", request -> request.handleBody(body -> createToken(request, body))),
            new Route(POST, "/v1/approvals", request -> request.handleBody(body -> createApproval(request, body))),
            new Route(DELETE, "/v1/approvals/key", ApiHandlers::rotateApprovalKey),
            new Route(GET, "/v1/tokens", ApiHandlers::listTokens, "principal", "limit", "cursor"),
            new Route(DELETE, "/v1/tokens/{id}", ApiHandlers::revokeToken),
            new Route(GET, "/openapi.json", _ -> readOpenApi()));

    /** The result, message and JSON of an invalid element, which can have as few as 2 bytes in the body. */
    private static final long REFUSAL_BYTES = 768;

    private static final long SCOPE_RANGE_BYTES = 48;

    /** Holds the largest page of two-leg transfers. An entry with 64 legs takes over ten times as much. */
    private static final int MAX_LOG_PAGE_BYTES = 4 << 20;

    private static final int DEFAULT_LIMIT = 1000;
    private static final byte[] OPENAPI = loadResource("openapi.json");

    private ApiHandlers() {}

    private static CompletableFuture<FullHttpResponse> submitAll(ApiRequest request, List<ParsedOperation> elements) {
        List<LedgerOperation> operations = new ArrayList<>(elements.size());
        for (ParsedOperation element : elements) {
            if (element instanceof ParsedOperation.Valid valid) {
                operations.add(valid.operation());
            }
        }
        LedgerCodes ledgers = request.client().getLedgers();
        long encodableCount = operations.stream()
                .filter(operation -> OperationMapper.listLedgerCodes(operation).stream()
                        .allMatch(code -> ledgers.findIndex(code) >= 0))
                .count();
        request.exchange().reserveAdditionalBytes(REFUSAL_BYTES * (elements.size() - encodableCount));
        return request.respondWithElements(elements.size(), request.client().submitAll(operations), (json, results) -> {
            Iterator<Result> submitted = results.iterator();
            json.writeArrayField(
                    "results",
                    elements,
                    (_, element) -> json.writeResult(
                            element instanceof ParsedOperation.Refused refused ? refused.result() : submitted.next()));
        });
    }

    private static CompletableFuture<FullHttpResponse> updateAccount(ApiRequest request, byte[] body) {
        var update = OperationJson.parseUpdate(body, request.getLedger(), request.getAccount());
        return respondWithValue(request.client().submit(update), (json, result) -> {
            if (result.code() == ResultCode.UNKNOWN_LEDGER) {
                throw new HexmoorException(result.code(), String.valueOf(result.message()));
            }
            json.writeResult(result);
        });
    }

    private static CompletableFuture<FullHttpResponse> readBalances(ApiRequest request, byte[] body) {
        RequestJson.BalancesRequest read = RequestJson.parseBalancesRequest(body);
        request.exchange().markReadOnly();
        return request.respondWithElements(
                read.accounts().size(),
                request.client().readBalances(read.accounts(), read.minPosition()),
                (json, balances) -> {
                    json.writeLongField("position", balances.position());
                    var accounts = balances.accounts().iterator();
                    json.writeArrayField("balances", read.accounts(), (_, key) -> {
                        Account account = accounts.next();
                        if (account == null) {
                            writeMissingAccount(json, key);
                        } else {
                            json.writeAccount(account);
                        }
                    });
                });
    }

    private static void writeMissingAccount(JsonOutput json, AccountKey key) throws IOException {
        json.getGenerator().writeStartObject();
        json.writeKeyFields(key.ledger(), key.account());
        json.writeOptionalField("code", ResultCode.ACCOUNT_NOT_FOUND);
        json.getGenerator().writeEndObject();
    }

    private static CompletableFuture<FullHttpResponse> readAccount(ApiRequest request) {
        var key = new AccountKey(request.getLedger(), request.getAccount());
        long minPosition = request.getLong("min_position", 0, Long.MAX_VALUE, HexmoorClient.LATEST);
        return respondWithFields(request.client().readBalances(List.of(key), minPosition), (json, balances) -> {
            Account account = balances.accounts().getFirst();
            if (account == null) {
                throw new HexmoorException(ResultCode.NOT_FOUND, "account " + key + " does not exist");
            }
            json.writeAccountFields(account);
            json.writeLongField("position", balances.position());
        });
    }

    private static CompletableFuture<FullHttpResponse> lookupTransfer(ApiRequest request) {
        String ledger = request.getLedger();
        TransferId id = request.getId();
        String principal = Objects.requireNonNullElse(request.findString("principal"), "");
        return respondWithValue(
                request.client().lookupTransfer(ledger, id, principal),
                (json, entry) -> json.writeLogEntry(entry.orElseThrow(() -> new HexmoorException(
                        ResultCode.NOT_FOUND,
                        "the principal has no transfer with id " + id + " on ledger " + ledger))));
    }

    private static CompletableFuture<FullHttpResponse> readStatement(ApiRequest request) {
        var query = new StatementQuery(
                new AccountKey(request.getLedger(), request.getAccount()),
                request.findTime("from"),
                request.findTime("to"),
                request.findString("cursor"),
                getLimit(request));
        return request.respondWithPage(
                query.limit(),
                () -> request.reserveResult(request.client().readStatement(query), ApiHandlers::estimateStatementBytes),
                (json, page) -> {
                    json.writeLongField("position", page.position());
                    json.writeArrayField("entries", page.entries(), JsonOutput::writeStatementEntry);
                    json.writeOptionalField("next_cursor", page.nextCursor());
                });
    }

    private static long estimateStatementBytes(StatementPage page) {
        return page.entries().stream()
                .map(entry -> Objects.requireNonNullElse(entry.reference(), ""))
                .mapToLong(reference -> ApiRequest.ELEMENT_BYTES + (long) Character.BYTES * reference.length())
                .sum();
    }

    /** The cursor is "POSITION-ACCOUNT", so every page is of the first page's position. */
    private static CompletableFuture<FullHttpResponse> listAccounts(ApiRequest request) {
        String ledger = request.getLedger();
        CompletableFuture<Long> cutoff;
        long firstAccount;
        String cursor = request.findString("cursor");
        if (cursor == null) {
            cutoff = resolveCutoff(request);
            firstAccount = 0;
        } else {
            String[] parts = cursor.split("-", -1);
            if (parts.length != 2) {
                throw ApiRequest.createInvalid("cursor " + Texts.quote(cursor) + " is not the next_cursor of a page");
            }
            cutoff = CompletableFuture.completedFuture(
                    ApiRequest.parseLong("the cursor's position", parts[0], 0, Long.MAX_VALUE));
            firstAccount = ApiRequest.parseLong("the cursor's account", parts[1], 0, Long.MAX_VALUE);
        }
        return readAccountPage(request, ledger, cutoff, firstAccount);
    }

    private static CompletableFuture<FullHttpResponse> readAccountPage(
            ApiRequest request, String ledger, CompletableFuture<Long> cutoff, long firstAccount) {
        int limit = getLimit(request);
        return request.respondWithPage(
                limit,
                () -> cutoff.thenCompose(
                        position -> request.getClientForNextCall().listAccounts(ledger, position, firstAccount, limit)),
                (json, page) -> {
                    json.writeLongField("position", page.position());
                    json.writeArrayField("accounts", page.accounts(), JsonOutput::writeAccount);
                    json.writeOptionalField(
                            "next_cursor", page.nextAccount() < 0 ? null : page.position() + "-" + page.nextAccount());
                });
    }

    private static CompletableFuture<FullHttpResponse> listLedgers(ApiRequest request) {
        var call = resolveCutoff(request)
                .thenCompose(position -> request.getClientForNextCall().readTotals(position));
        return respondWithFields(call, (json, ledgers) -> {
            json.writeLongField("position", ledgers.getFirst().position());
            json.writeArrayField("ledgers", ledgers, JsonOutput::writeLedgerTotals);
        });
    }

    private static CompletableFuture<FullHttpResponse> readLedger(ApiRequest request) {
        String ledger = request.getLedger();
        var call = resolveCutoff(request)
                .thenCompose(position -> request.getClientForNextCall().readTotals(ledger, position));
        return respondWithValue(call, JsonOutput::writeLedgerTotals);
    }

    /** Returns the position that the parameter "position" or "at" selects, or else LATEST. */
    private static CompletableFuture<Long> resolveCutoff(ApiRequest request) {
        long position = request.getLong("position", 0, Long.MAX_VALUE, HexmoorClient.LATEST);
        Instant time = request.findTime("at");
        if (time != null && position != HexmoorClient.LATEST) {
            throw ApiRequest.createInvalid("position and at exclude each other");
        }
        return time == null
                ? CompletableFuture.completedFuture(position)
                : request.client().findPosition(time);
    }

    private static CompletableFuture<FullHttpResponse> readLog(ApiRequest request) {
        long firstPosition = request.getLong("from", 0, Long.MAX_VALUE, 1);
        int limit = getLimit(request);
        // The page stays encoded until it reaches a worker.
        var read = new Request.ReadLog(firstPosition, limit);
        return request.respondWithPage(
                limit,
                () -> request.reserveResult(
                        request.client().sendRequest(read, Reply.Records.class),
                        records -> records.page().getByteCount()),
                (json, records) -> {
                    int entryCount = writeLogEntries(request, json, records);
                    json.writeLongField("next_position", Math.max(1, firstPosition) + entryCount);
                });
    }

    /** Decodes and writes one entry at a time until the JSON reaches MAX_LOG_PAGE_BYTES, and returns their count. */
    private static int writeLogEntries(ApiRequest request, JsonOutput json, Reply.Records records) throws IOException {
        LedgerCodes ledgers = request.client().getLedgers();
        var cursor = records.page().openCursor();
        var scratch = new Operation();
        int entryCount = 0;
        json.getGenerator().writeArrayFieldStart("entries");
        while (request.exchange().getJsonBytes() < MAX_LOG_PAGE_BYTES && cursor.readNext()) {
            json.writeLogEntry(ReplyMapper.createLogEntry(cursor, records.principals(), ledgers, scratch));
            entryCount++;
        }
        json.getGenerator().writeEndArray();
        return entryCount;
    }

    private static CompletableFuture<FullHttpResponse> createApproval(ApiRequest request, byte[] body) {
        return respondWithFields(
                request.client().createApproval(ApprovalJson.parseTerms(body)),
                (json, approval) -> json.writeOptionalField("approval", approval));
    }

    private static CompletableFuture<FullHttpResponse> rotateApprovalKey(ApiRequest request) {
        return respondWithFields(
                request.client().rotateApprovalKey(), (json, position) -> json.writeLongField("position", position));
    }

    private static CompletableFuture<FullHttpResponse> createToken(ApiRequest request, byte[] body) {
        RequestJson.TokenRequest token = RequestJson.parseTokenRequest(body);
        return respondWithValue(
                request.client()
                        .createToken(
                                token.principal(),
                                token.role(),
                                token.scope().isEmpty() ? null : token.scope(),
                                token.expiresAt()),
                JsonOutput::writeToken);
    }

    private static CompletableFuture<FullHttpResponse> listTokens(ApiRequest request) {
        int limit = (int) request.getLong("limit", 1, FrameLimits.MAX_ITEMS, Integer.MAX_VALUE);
        long afterId = request.getLong("cursor", 0, Long.MAX_VALUE, 0);
        var listedBytes = new AtomicLong();
        return request.respondWithElements(
                FrameLimits.MAX_ITEMS,
                request.client()
                        .listTokens(
                                request.findString("principal"),
                                afterId,
                                limit,
                                page -> request.exchange()
                                        .reserveResult(listedBytes.addAndGet(estimateTokenBytes(page)))),
                (json, tokens) -> {
                    json.writeArrayField("tokens", tokens, JsonOutput::writeToken);
                    json.writeOptionalField(
                            "next_cursor",
                            tokens.size() < limit ? null : tokens.getLast().id());
                });
    }

    private static long estimateTokenBytes(List<AccessToken> tokens) {
        return tokens.stream()
                .mapToLong(token -> ApiRequest.ELEMENT_BYTES
                        + SCOPE_RANGE_BYTES * token.scope().size())
                .sum();
    }

    private static CompletableFuture<FullHttpResponse> revokeToken(ApiRequest request) {
        return respondWithValue(request.client().revokeToken(request.getString("id")), JsonOutput::writeToken);
    }

    private static CompletableFuture<FullHttpResponse> readOpenApi() {
        return CompletableFuture.completedFuture(
                HttpResponses.createResponse(HttpResponseStatus.OK, JsonResponses.CONTENT_TYPE, OPENAPI));
    }

    static int getLimit(ApiRequest request) {
        return (int) request.getLong("limit", 1, FrameLimits.MAX_ITEMS, DEFAULT_LIMIT);
    }

    private static byte[] loadResource(String name) {
        try (InputStream stream = Objects.requireNonNull(ApiHandlers.class.getResourceAsStream(name), name)) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
