package com.hexmoor.testing.audit;

import static com.hexmoor.testing.audit.HttpGateways.parseLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.TransferId;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sends a read of the binary protocol through its HTTP route, so that one checker covers both. Thread-safe. */
final class HttpReader {
    private final HttpGateways gateways;
    private final LedgerCodes ledgers;
    private final BooleanSupplier isUpgraded;

    HttpReader(HttpGateways gateways, LedgerCodes ledgers, BooleanSupplier isUpgraded) {
        this.isUpgraded = isUpgraded;
        this.gateways = gateways;
        this.ledgers = ledgers;
    }

    /** Returns an empty value, and sends nothing, for a kind of request that has no translation. */
    Optional<CompletableFuture<Reply>> sendRequest(int gateway, Request request) {
        if (needsUpgrade(request) && !isUpgraded.getAsBoolean()) {
            return Optional.empty();
        }
        return switch (request) {
            case Request.ReadBalances read -> Optional.of(readBalances(gateway, read));
            case Request.ReadStatement read -> Optional.of(readStatement(gateway, read));
            case Request.ListAccounts read when read.firstAccount() == 0 -> Optional.of(listAccounts(gateway, read));
            case Request.ReadTotals read -> Optional.of(readTotals(gateway, read));
            case Request.LookupTransfer read
            when read.minPosition() == Request.LATEST -> Optional.of(lookUpTransfer(gateway, read));
            case Request.ReadLog read -> Optional.of(readLog(gateway, read));
            default -> Optional.empty();
        };
    }

    /** The HTTP API of release 1.0.0 has no position parameter, and another form of duplicates in the log. */
    private static boolean needsUpgrade(Request request) {
        return switch (request) {
            case Request.ListAccounts read -> read.position() != Request.LATEST;
            case Request.ReadTotals read -> read.position() != Request.LATEST;
            default -> request instanceof Request.ReadLog;
        };
    }

    private CompletableFuture<Reply> lookUpTransfer(int gateway, Request.LookupTransfer read) {
        String target = getLedgerPath(read.ledger()) + "/transfers/" + new TransferId(read.idHigh(), read.idLow());
        return gateways.sendRequest(
                gateway, target + "?", null, json -> LogEntryParser.parseEntries(List.of(json), ledgers));
    }

    private CompletableFuture<Reply> readLog(int gateway, Request.ReadLog read) {
        String target = "/v1/log?from=" + read.fromPosition() + "&limit=" + read.limit() + "&";
        return gateways.sendRequest(
                gateway, target, null, json -> LogEntryParser.parsePage(json, read.fromPosition(), ledgers));
    }

    private CompletableFuture<Reply> readBalances(int gateway, Request.ReadBalances read) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        for (Request.AccountKey key : read.accounts()) {
            body.withArrayProperty("accounts")
                    .addObject()
                    .put("ledger", ledgers.getCode(key.ledger()))
                    .put("account", key.account());
        }
        if (read.minPosition() != Request.LATEST) {
            body.put("min_position", read.minPosition());
        }
        return gateways.sendRequest(
                gateway,
                "/v1/balances?",
                body,
                json -> new Reply.Balances(parseLong(json, "position"), parseAccounts(json.required("balances"))));
    }

    private CompletableFuture<Reply> readStatement(int gateway, Request.ReadStatement read) {
        String target = getLedgerPath(read.ledger()) + "/accounts/" + read.account() + "/entries?limit=" + read.limit()
                + (read.fromTimeMillis() == 0 ? "" : "&from=" + Instant.ofEpochMilli(read.fromTimeMillis()))
                + (read.toTimeMillis() == Long.MAX_VALUE ? "" : "&to=" + Instant.ofEpochMilli(read.toTimeMillis()))
                + (read.cursor().isEmpty() ? "" : "&cursor=" + URLEncoder.encode(read.cursor(), UTF_8));
        return gateways.sendRequest(
                gateway,
                target + "&",
                null,
                json -> new Reply.Statement(
                        parseLong(json, "position"),
                        json.required("entries")
                                .valueStream()
                                .map(HttpReader::parseEntry)
                                .toList(),
                        json.path("next_cursor").asText()));
    }

    private CompletableFuture<Reply> listAccounts(int gateway, Request.ListAccounts read) {
        String target = getLedgerPath(read.ledger()) + "/accounts" + formatQuery(read.position());
        // The cursor is opaque, so the reply has the lowest number at which the next page can start.
        return gateways.sendRequest(gateway, target + "limit=" + read.limit() + "&", null, json -> {
            List<AccountRecord> accounts = parseAccounts(json.required("accounts"));
            long nextAccount = json.has("next_cursor") ? accounts.getLast().number() + 1 : -1;
            return new Reply.Accounts(parseLong(json, "position"), accounts, nextAccount);
        });
    }

    private CompletableFuture<Reply> readTotals(int gateway, Request.ReadTotals read) {
        return gateways.sendRequest(
                gateway, getLedgerPath(read.ledger()) + formatQuery(read.position()), null, json -> {
                    var total = new Reply.LedgerTotal(
                            read.ledger(),
                            parseLong(json, "account_count"),
                            new BigInteger(json.required("total").asText()),
                            new BigInteger(json.required("issued").asText()));
                    return new Reply.Totals(parseLong(json, "position"), List.of(total));
                });
    }

    private String getLedgerPath(int ledger) {
        return "/v1/ledgers/" + ledgers.getCode(ledger);
    }

    private static String formatQuery(long position) {
        return position == Request.LATEST ? "?" : "?position=" + position + "&";
    }

    private static List<AccountRecord> parseAccounts(JsonNode accounts) {
        return accounts.valueStream()
                .map(json -> json.has("code")
                        ? new AccountRecord(parseLong(json, "account"), 0, 0, AccountRecord.STATE_NOT_FOUND)
                        : parseAccount(json))
                .toList();
    }

    /** Releases before 3.0.0 have neither held nor available. */
    private static AccountRecord parseAccount(JsonNode json) {
        var account = new AccountRecord(
                parseLong(json, "account"),
                parseLong(json, json.has("held") ? "available" : "balance"),
                parseLong(json, "overdraft_limit"),
                AccountState.parse(json.required("state").asText()).getNumber(),
                json.path("held").asLong(),
                Observation.UNKNOWN_INCOMING);
        if (account.balance() != parseLong(json, "balance")) {
            throw new IllegalArgumentException("balance is not available plus held in account=" + json);
        }
        return account;
    }

    private static Reply.Entry parseEntry(JsonNode json) {
        TransferId id = TransferId.parse(json.required("transfer_id").asText());
        return new Reply.Entry(
                parseLong(json, "position"),
                Instant.parse(json.required("time").asText()).toEpochMilli(),
                id.high(),
                id.low(),
                json.optional("reference").map(JsonNode::asText),
                parseLong(json, "amount"),
                parseLong(json, "balance_after"),
                json.has("payer") ? parseLong(json, "payer") : Effects.NO_ACCOUNT);
    }
}
