package com.hexmoor.cli.command;

import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** What a subcommand needs from the hexmoor command. */
public interface RootCommand {
    static RootCommand getRoot(CommandSpec subcommand) {
        return (RootCommand) subcommand.root().userObject();
    }

    /** Returns the value of the {@code -d} option. */
    Path getDirectory();

    /** Returns a new parser with every subcommand, through which one subcommand runs another. */
    CommandLine createNestedCommandLine();
}
