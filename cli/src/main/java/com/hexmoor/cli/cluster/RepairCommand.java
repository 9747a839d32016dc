package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.RepairChanges;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Pauses or resumes automatic repair. */
@Command(name = "repair", description = "Pause or resume the automatic replacement of failed nodes.")
final class RepairCommand extends LayoutCommand {
    @Option(names = "--pause", description = "Start no repair. Drains, and moves in progress, continue.")
    boolean pauses;

    @Option(names = "--resume", description = "End the pause.")
    boolean resumes;

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        checkOption(pauses != resumes, "give either --pause or --resume");
        changeLayout(client, current -> RepairChanges.setPaused(current, pauses));
        getTextOutput().println(pauses ? "repair is paused" : "repair is active");
    }
}
