package com.hexmoor.cli.command;

import com.fasterxml.jackson.core.JsonGenerator;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Create, list and revoke access tokens.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class})
public final class TokenCommand {
    @Command(name = "create", description = "Create a token and print it as JSON. Its secret is shown only once.")
    static final class Create extends ClientCommand {
        @Option(names = "--principal", required = true, paramLabel = "NAME", description = "The token's owner.")
        String principal = "";

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "monitor, read, transfer, member_admin or admin.")
        TokenRole role = TokenRole.READ;

        @Option(
                names = "--scope",
                split = ",",
                paramLabel = "RANGE",
                description =
                        "What the token may debit and read: USD, USD:1001, USD:1000-1999 or, on every ledger, *:1000-1999 (default: everything).")
        @Nullable
        List<String> scope;

        @Option(
                names = "--expires-at",
                paramLabel = "TIME",
                description = "When the token ends: an RFC 3339 time or a UTC date (default: never).")
        @Nullable
        String expiresAt;

        @Option(
                names = "--secret-file",
                paramLabel = "FILE",
                description = "Write the secret to this new file, with mode 0600, instead of printing it.")
        @Nullable
        Path secretFile;

        Create() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        private AccessToken createToken(HexmoorClient client, @Nullable List<AccountRange> ranges) {
            return HexmoorClient.await(client.createToken(
                    principal, role, ranges, expiresAt == null ? null : Arguments.parseTime(expiresAt)));
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            List<AccountRange> ranges = scope == null
                    ? null
                    : scope.stream().map(Arguments::parseAccountRange).toList();
            if (secretFile == null) {
                printTokens(List.of(createToken(client, ranges)), true);
                return;
            }
            // The file comes first, so that a wrong path does not leave a token whose secret is lost.
            checkOption(!Files.exists(secretFile), "--secret-file " + secretFile + " already exists");
            Files.createFile(
                    secretFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try {
                AccessToken token = createToken(client, ranges);
                Files.writeString(secretFile, token.secret() + "\n");
                printTokens(List.of(token), false);
            } finally {
                if (Files.size(secretFile) == 0) {
                    Files.delete(secretFile);
                }
            }
        }
    }

    @Command(name = "list", description = "Print the tokens, without their secrets, as JSON Lines.")
    static final class ListAll extends ClientCommand {
        ListAll() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            printTokens(HexmoorClient.await(client.listTokens()), false);
        }
    }

    @Command(name = "revoke", description = "Revoke a token and print it as JSON.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "ID", description = "The token's id, from token create or token list.")
        String tokenId = "";

        Revoke() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            printTokens(List.of(HexmoorClient.await(client.revokeToken(tokenId))), false);
        }
    }

    private static void printTokens(List<AccessToken> tokens, boolean includesSecret) throws IOException {
        try (JsonOutput out = ClientCommand.openJsonOutput()) {
            JsonGenerator json = out.getGenerator();
            for (AccessToken token : tokens) {
                json.writeStartObject();
                json.writeStringField("id", token.id());
                json.writeStringField("principal", token.principal());
                json.writeStringField("role", token.role().name().toLowerCase(Locale.ROOT));
                json.writeArrayFieldStart("scope");
                for (AccountRange range : token.scope()) {
                    json.writeString(formatRange(range));
                }
                json.writeEndArray();
                out.writeOptionalField("expires_at", token.expiresAt());
                out.writeOptionalField("token", includesSecret ? token.secret() : null);
                json.writeEndObject();
                out.writeNewline();
            }
        }
    }

    private static String formatRange(AccountRange range) {
        return range.equals(AccountRange.ofLedger(range.ledger()))
                ? range.ledger()
                : range.ledger() + ":" + range.firstAccount() + "-" + range.lastAccount();
    }
}
