package com.hexmoor.cli.command;

import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.json.ApprovalJson;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.ApprovalTerms;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "approval",
        description = "Approve debits that another member submits, or end all approvals.",
        subcommands = {ApprovalCommand.Create.class, ApprovalCommand.RotateKey.class})
public final class ApprovalCommand {
    private static final int MAX_TERMS_CHARS = 65_536;

    @Command(name = "create", description = "Approve the terms in a JSON file, and print the approval as JSON.")
    static final class Create extends ClientCommand {
        @Parameters(paramLabel = "FILE", description = "The body of POST /v1/approvals; - reads standard input.")
        Path file = Path.of("-");

        Create() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            var text = new char[MAX_TERMS_CHARS + 1];
            int length;
            try (Reader reader = TextFiles.openReader(file)) {
                length = IOUtils.read(reader, text);
            }
            if (length > MAX_TERMS_CHARS) {
                throw new IOException(file + " has more than " + MAX_TERMS_CHARS + " characters");
            }
            ApprovalTerms terms = ApprovalJson.parseTerms(new String(text, 0, length).getBytes(StandardCharsets.UTF_8));
            printField("approval", HexmoorClient.await(client.createApproval(terms)));
        }
    }

    @Command(name = "rotate-key", description = "Replace the approval key, which ends every approval.")
    static final class RotateKey extends ClientCommand {
        RotateKey() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            printField("position", HexmoorClient.await(client.rotateApprovalKey()));
        }
    }

    private static void printField(String name, Object value) throws IOException {
        try (JsonOutput out = ClientCommand.openJsonOutput()) {
            out.getGenerator().writeStartObject();
            out.writeOptionalField(name, value);
            out.getGenerator().writeEndObject();
            out.writeNewline();
        }
    }
}
