package com.hexmoor.testing.architecture;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.PeerLinks;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The boundaries that let the simulator run production code, and keep the verifier independent of the engine. */
class ArchitectureTest {
    private static final Pattern NOT_PRODUCTION = Pattern.compile(".*(/test-classes/|-tests\\.jar|/testing/target/).*");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.matches(NOT_PRODUCTION))
            .importPackages("com.hexmoor");

    private static final String[] NODE_LOGIC = Stream.of(
                    "backup",
                    "cluster.tokens",
                    "files",
                    "gateway",
                    "ledger",
                    "messages",
                    "objects",
                    "relay",
                    "rpc",
                    "runtime",
                    "scheduling",
                    "sequencer")
            .map(name -> "com.hexmoor.server." + name + "..")
            .toArray(String[]::new);

    private static final String HTTP_API = "com.hexmoor.server.gateway.http..";

    private static final Set<String> NONDETERMINISTIC_METHODS = Set.of(
            "java.lang.System.nanoTime",
            "java.lang.System.currentTimeMillis",
            "java.lang.System.identityHashCode",
            "java.lang.System.getenv",
            "java.lang.System.getProperty",
            "java.lang.Math.random",
            "java.time.Instant.now",
            "java.util.UUID.randomUUID",
            "java.util.Collection.parallelStream",
            "java.util.List.parallelStream");

    @Test
    void nodeLogicReachesNoFileSocketOrProductionRuntime() {
        noClasses()
                .that()
                .resideInAnyPackage(NODE_LOGIC)
                .and()
                .resideOutsideOfPackage(HTTP_API)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.net..",
                        "javax.net..",
                        "io.netty..",
                        "com.hexmoor.server.process..",
                        "com.hexmoor.server.monitoring..",
                        HTTP_API)
                .check(CLASSES);
    }

    @Test
    void nodeLogicHasNoThreadClockOrRandomnessOfItsOwn() {
        noClasses()
                .that()
                .resideInAnyPackage(NODE_LOGIC)
                .and()
                .resideOutsideOfPackage(HTTP_API)
                .should()
                .dependOnClassesThat(belongToAnyOf(
                        Thread.class,
                        Runtime.class,
                        Executor.class,
                        Executors.class,
                        CompletableFuture.class,
                        LockSupport.class,
                        Clock.class,
                        Random.class,
                        SecureRandom.class,
                        ThreadLocalRandom.class,
                        File.class))
                .orShould()
                .callMethodWhere(target(DescribedPredicate.describe(
                        "is nondeterministic",
                        method -> NONDETERMINISTIC_METHODS.contains(
                                method.getOwner().getName() + "." + method.getName()))))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("com.hexmoor.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void serverComponentsHaveNoCycle() {
        slices().matching("com.hexmoor.server.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void subpackagesOfAComponentHaveNoCycle() {
        slices().matching("com.hexmoor.server.(*).(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void everyPackageStatesItsThreads() {
        Path checkout = Path.of(System.getProperty("hexmoor.checkout"));
        assertThat(CLASSES.stream()
                        .map(JavaClass::getPackageName)
                        .distinct()
                        .map(name ->
                                checkout.resolve(name.split("\\.", -1)[2] + "/src/main/java/" + name.replace('.', '/')))
                        .filter(Files::isDirectory))
                .isNotEmpty()
                .allSatisfy(directory -> assertThat(directory.resolve("package-info.java"))
                        .content()
                        .containsIgnoringCase("thread"));
    }

    @Test
    void noRoleImportsAnother() {
        slices().matching("com.hexmoor.server.(gateway|ledger|relay|sequencer)..")
                .should()
                .notDependOnEachOther()
                .check(CLASSES);
    }

    @Test
    void onlyTheOperationClassesAndTheVerifierAccessAKind() {
        noClasses()
                .that()
                .resideOutsideOfPackages("com.hexmoor.protocol.codec", "com.hexmoor.cli.verify..")
                .and()
                .doNotBelongToAnyOf(OperationMapper.class)
                .should()
                .accessField(Operation.class, "type")
                .orShould()
                .dependOnClassesThat(belongToAnyOf(OperationKind.class))
                .check(CLASSES);
    }

    @Test
    void replicasAreCalledOnlyThroughTheReplicaClient() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "com.hexmoor.server.ledger.*..",
                        "com.hexmoor.server.gateway.read..",
                        "com.hexmoor.server.gateway.retry..",
                        "com.hexmoor.server.gateway.submission..")
                .should()
                .callMethod(PeerLinks.class, "getLink", int.class)
                .check(CLASSES);
    }

    /** With the number, a class could write a control message without its schema. */
    @Test
    void theRolesDoNotReadTheNumberOfAMessageType() {
        noClasses()
                .that()
                .resideInAnyPackage(NODE_LOGIC)
                .and()
                .resideOutsideOfPackage("com.hexmoor.server.messages")
                .should()
                .callMethod(MessageType.class, "getNumber")
                .check(CLASSES);
    }

    @Test
    void theVerifierSharesNoCodeWithTheEngine() {
        noClasses()
                .that()
                .resideInAPackage("com.hexmoor.cli.verify..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(NODE_LOGIC)
                .check(CLASSES);
    }

    @Test
    void theProtocolHasNoTransport() {
        noClasses()
                .that()
                .resideInAPackage("com.hexmoor.protocol..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.channels..")
                .check(CLASSES);
    }
}
