package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.process.tls.AuthorityRotation;
import com.hexmoor.server.process.tls.CertificateAuthority;
import com.hexmoor.server.process.tls.NodeKeys;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Replaces keys while the cluster runs. A new authority is the only way to invalidate a key. */
@Command(
        name = "rotate-keys",
        description =
                "Run the next of three steps that replace the certificate authority and every node's key, without a stop.")
public final class RotateKeysCommand implements Callable<Integer> {
    /** A node reads its files every second. */
    private static final long RELOAD_TIMEOUT_NANOS = 10_000_000_000L;

    private static final long POLL_MILLIS = 200;

    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--keep-authority", description = "Only issue new node keys, in one step. The old ones stay valid.")
    boolean keepsAuthority;

    @Option(
            names = "--force",
            description =
                    "Do not check that the nodes have loaded the previous step's files, as when they are stopped.")
    boolean skipsCheck;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var files = new ClusterFiles(directory.getPath());
        ClusterConfig cluster = ClusterToml.read(files.getClusterFile());
        if (keepsAuthority) {
            CertificateAuthority.open(files, files.getAuthorityKeyFile()).issueAllKeys(files, cluster);
            printLine("issued new keys; copy each keys/ID.pem to its node");
            return 0;
        }
        AuthorityRotation.Step step = AuthorityRotation.findNextStep(files);
        if (step != AuthorityRotation.Step.ADD_AUTHORITY && !skipsCheck) {
            waitUntilLoaded(files, cluster);
        }
        AuthorityRotation.runStep(step, files, cluster);
        printLine(
                switch (step) {
                    case ADD_AUTHORITY ->
                        "step 1 of 3: added a new authority; copy ca.pem to every node, client and proxy, and run rotate-keys again";
                    case ISSUE_KEYS ->
                        "step 2 of 3: issued new keys; copy each keys/ID.pem to its node, and run rotate-keys again";
                    case REMOVE_AUTHORITY ->
                        "step 3 of 3: removed the old authority; copy ca.pem to every node, client and proxy";
                });
        return 0;
    }

    private static void waitUntilLoaded(ClusterFiles files, ClusterConfig cluster) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RELOAD_TIMEOUT_NANOS;
        while (true) {
            List<String> staleIds = StatusClient.fetchStatus(files.directory()).listRequiredNodes().stream()
                    .filter(node -> !NodeKeys.read(files, cluster, cluster.getNode(node.id()))
                            .computeFingerprint()
                            .equals(node.keyFingerprint()))
                    .map(ClusterStatus.NodeReport::id)
                    .toList();
            if (staleIds.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException(
                        "the nodes " + String.join(", ", staleIds)
                                + " do not answer, or have not loaded this directory's ca.pem and keys/ID.pem; copy the files, or add --force");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private void printLine(String line) {
        command.commandLine().getOut().println(line);
    }
}
