package com.hexmoor.cli.command;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A mixin that gives a subcommand the shared {@code -d} option. */
@Command
public final class ClusterDirectory {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    public Path getPath() {
        return RootCommand.getRoot(command).getDirectory();
    }

    public Path getClientFile() {
        return getPath().resolve("client.toml");
    }
}
