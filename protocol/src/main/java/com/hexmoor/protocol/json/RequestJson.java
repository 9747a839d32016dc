package com.hexmoor.protocol.json;

import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.json.JsonInput.FieldException;
import com.hexmoor.protocol.json.JsonInput.Schema;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.HexmoorException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the request bodies that hold no operations. Any mistake throws {@link HexmoorException}. */
public final class RequestJson {
    private static final Schema BALANCES = new Schema(1, "accounts", "min_position");
    private static final Schema KEY = new Schema(2, "ledger", "account");
    private static final Schema TOKEN = new Schema(2, "principal", "role", "scope", "expires_at");
    private static final Schema RANGE = new Schema(1, "ledger", "first_account", "last_account");

    /** A read of accounts; minPosition is {@link Request#LATEST} if absent. */
    public record BalancesRequest(List<AccountKey> accounts, long minPosition) {}

    /** A token to create; scope is empty if absent. */
    public record TokenRequest(
            String principal,
            TokenRole role,
            List<AccountRange> scope,
            @Nullable Instant expiresAt) {}

    private RequestJson() {}

    public static BalancesRequest parseBalancesRequest(byte[] body) {
        Fields fields = JsonInput.readDocument(body, 0, body.length, in -> readFields(in, BALANCES));
        return new BalancesRequest(fields.accounts, fields.minPosition);
    }

    public static TokenRequest parseTokenRequest(byte[] body) {
        Fields fields = JsonInput.readDocument(body, 0, body.length, in -> readFields(in, TOKEN));
        return new TokenRequest(fields.principal, fields.role, fields.scope, fields.expiresAt);
    }

    private static Fields readFields(JsonInput in, Schema schema) throws IOException {
        Fields fields = new Fields();
        in.readObject(schema, fields);
        return fields;
    }

    private static AccountKey readKey(JsonInput in) throws IOException {
        Fields fields = readFields(in, KEY);
        return new AccountKey(fields.ledger, fields.account);
    }

    private static List<AccountRange> readScope(JsonInput in) throws IOException {
        List<AccountRange> scope = in.readArray(FrameLimits.MAX_SCOPE_RANGES, element -> {
            Fields fields = readFields(element, RANGE);
            return new AccountRange(fields.ledger, fields.account, fields.lastAccount);
        });
        if (scope.isEmpty()) {
            throw new FieldException("is empty; omit the field to create an unscoped token");
        }
        return scope;
    }

    private static TokenRole parseRole(String text) {
        for (TokenRole role : TokenRole.values()) {
            if (role.name().equalsIgnoreCase(text)) {
                return role;
            }
        }
        throw new IllegalArgumentException(
                "expected monitor, read, transfer, member_admin or admin, but found " + Texts.quote(text));
    }

    /** The fields of any of the objects; a Schema selects the ones that an object may have. */
    private static final class Fields implements JsonInput.FieldReader {
        List<AccountKey> accounts = List.of();
        long minPosition = Request.LATEST;
        String principal = "";
        TokenRole role = TokenRole.READ;
        List<AccountRange> scope = List.of();

        @Nullable
        Instant expiresAt;

        String ledger = "";
        long account;
        long lastAccount = Long.MAX_VALUE;

        @Override
        public void readField(String name, JsonInput in) throws IOException {
            switch (name) {
                case "accounts" -> accounts = in.readArray(FrameLimits.MAX_ITEMS, RequestJson::readKey);
                case "min_position" -> minPosition = in.readNonNegativeLong();
                case "principal" -> principal = in.readString();
                case "role" -> role = in.readParsedString(RequestJson::parseRole);
                case "scope" -> scope = readScope(in);
                case "expires_at" -> expiresAt = in.readTime();
                case "ledger" -> ledger = in.readLedgerCode();
                case "account", "first_account" -> account = in.readNonNegativeLong();
                case "last_account" -> lastAccount = in.readNonNegativeLong();
                default -> throw new IllegalStateException("no reader for field name=" + name);
            }
        }
    }
}
