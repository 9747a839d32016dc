package com.hexmoor.cli.cluster;

import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.process.ProcessImage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Builds the command line of a node's JVM. */
final class NodeLauncher {
    /** The same options as in bin/hexmoor; Netty and Agrona need them. */
    private static final List<String> ACCESS_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");

    private NodeLauncher() {}

    /** The command needs {@link #createEnvironment}. arguments are those of {@link LocalNodeMain}. */
    static List<String> createCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ACCESS_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(listUserOptions());
        command.add(LocalNodeMain.class.getName());
        command.addAll(arguments);
        return command;
    }

    static List<String> listUserOptions() {
        return Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("HEXMOOR_JAVA_OPTIONS", ""))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** The class path is in the environment, because ProcessHandle reads only the first page of a command line. */
    static Map<String, String> createEnvironment() {
        var environment = new HashMap<>(System.getenv());
        environment.put("CLASSPATH", System.getProperty("java.class.path"));
        return environment;
    }

    /** Replaces this process with a JVM whose heap and collector suit the node's role in cluster. */
    static void relaunchNode(ClusterConfig cluster, String nodeId, List<String> arguments) {
        var options = new ArrayList<>(JvmOptions.createForThisMachine(cluster).listOptions(cluster.getNode(nodeId)));
        options.add("-D" + NodeMain.RELAUNCHED_PROPERTY + "=true");
        ProcessImage.replaceImage(createCommand(options, arguments), createEnvironment());
    }
}
