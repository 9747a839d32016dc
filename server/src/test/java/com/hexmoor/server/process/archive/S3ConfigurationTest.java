package com.hexmoor.server.process.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every endpoint and file that the S3 client could use is set to this test's own before a client exists. */
class S3ConfigurationTest {
    private final Properties originalProperties =
            (Properties) System.getProperties().clone();

    @TempDir
    Path directory;

    private MockStore store;

    @BeforeEach
    void redirectClient() throws IOException {
        store = new MockStore();
        System.clearProperty("aws.accessKeyId");
        System.clearProperty("aws.secretAccessKey");
        System.setProperty("aws.region", "us-east-1");
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.ec2MetadataServiceEndpoint", store.getUrl());
        System.setProperty("aws.endpointUrlSts", store.getUrl());
        System.setProperty("aws.configFile", directory.resolve("config").toString());
        System.setProperty(
                "aws.sharedCredentialsFile", directory.resolve("credentials").toString());
        assumeTrue(
                System.getenv().keySet().stream()
                        .noneMatch(name -> name.matches("AWS_(?!EC2_METADATA_DISABLED|CA_BUNDLE).*")),
                "an AWS_ variable would override this test's credentials and endpoints");
    }

    @AfterEach
    void restoreProperties() {
        System.setProperties(originalProperties);
        store.close();
    }

    @Test
    void webIdentityIsExchangedForCredentials() throws IOException {
        System.setProperty(
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "identity").toString());
        System.setProperty("aws.roleArn", "arn:aws:iam::111122223333:role/archive");

        assertAccessKey(openArchive(), "AssumeRoleWithWebIdentity");
        assertThat(store.lastStsRequest).contains("WebIdentityToken=identity");
    }

    @Test
    void roleOfAProfileIsAssumed() throws IOException {
        writeCredentials("source");
        Files.writeString(
                directory.resolve("config"),
                "[default]\nrole_arn = arn:aws:iam::111122223333:role/archive\nsource_profile = source\n");

        Archive archive = openArchive();
        assertAccessKey(archive, "AssumeRole");

        store.lastStsRequest = "";
        assertAccessKey(archive, "AssumeRole");
        assertThat(store.lastStsRequest)
                .as("a second exchange with unchanged files")
                .isEmpty();
    }

    @Test
    void containerServiceGivesCredentials() {
        System.setProperty("aws.containerCredentialsFullUri", store.getUrl() + "/container");

        assertAccessKey(openArchive(), "CONTAINER");
    }

    @Test
    void instanceRoleGivesCredentials() {
        System.setProperty("aws.disableEc2Metadata", "false");

        assertAccessKey(openArchive(), "INSTANCE");
    }

    @Test
    void credentialsFileMayAppearLater() throws IOException {
        Archive archive = openArchive();
        assertThatThrownBy(() -> archive.delete("key")).isInstanceOf(ArchiveException.class);

        writeCredentials("default");

        assertAccessKey(archive, "FILE");
    }

    @Test
    void credentialsFileMayBeReplacedByAnOlderOne() throws IOException {
        Path prepared = writeProfile("prepared", "default", "PREPARED");
        Files.setLastModifiedTime(prepared, FileTime.fromMillis(0));
        writeCredentials("default");
        Archive archive = openArchive();
        assertAccessKey(archive, "FILE");

        Files.move(prepared, directory.resolve("credentials"), StandardCopyOption.ATOMIC_MOVE);

        assertAccessKey(archive, "PREPARED");
    }

    @Test
    void laterCredentialsFileOverridesTheConfigFile() throws IOException {
        writeProfile("config", "default", "CONFIG");
        Archive archive = openArchive();
        assertAccessKey(archive, "CONFIG");

        writeCredentials("default");

        assertAccessKey(archive, "FILE");
    }

    @Test
    void endpointOfAProfileGetsPathStyleRequests() throws IOException {
        writeCredentials("default");
        Files.writeString(directory.resolve("config"), "[default]\nendpoint_url = " + store.getUrl() + "\n");

        // This check ends the test before a request could go to another address.
        try (var client = S3Clients.createClient((ArchiveUrl.Bucket) ArchiveUrl.parse("s3://archive"))) {
            assertThat(client.serviceClientConfiguration().endpointOverride()).contains(URI.create(store.getUrl()));
        }
        assertAccessKey(Archives.openRoot("s3://archive"), "FILE");
    }

    @Test
    void objectInAColdStorageClassIsNoOutage() throws IOException {
        writeCredentials("default");

        assertThatThrownBy(() -> openArchive().read("key", 1, new byte[1], 0, 1))
                .hasMessageContaining("cold storage class")
                .hasFieldOrPropertyWithValue("kind", ArchiveException.Kind.MISSING);
    }

    @Test
    void nothingIsWrittenUntilTheStorePassesItsProbe() throws IOException {
        writeCredentials("default");
        Archive archive = openArchive();
        ArchiveContent content = ArchiveContent.of(new byte[5]);

        store.honoursConditions = false;
        assertThatThrownBy(() -> archive.create("key", content)).hasMessageContaining("ignores If-None-Match");
        store.honoursConditions = true;
        store.decodesTrailers = false;
        assertThatThrownBy(() -> archive.replace("key", content)).hasMessageContaining("trailing checksums");
        assertThat(store.objectSizes).isEmpty();

        store.decodesTrailers = true;
        assertThat(archive.create("key", content)).isTrue();
        assertThat(store.objectSizes).isEqualTo(Map.of("/archive/key", 5));
    }

    private Archive openArchive() {
        return Archives.openRoot("s3://archive?endpoint=" + store.getUrl());
    }

    private void writeCredentials(String profile) throws IOException {
        writeProfile("credentials", profile, "FILE");
    }

    private Path writeProfile(String fileName, String profile, String accessKey) throws IOException {
        return Files.writeString(
                directory.resolve(fileName),
                "[" + profile + "]\naws_access_key_id = " + accessKey + "\naws_secret_access_key = secret\n");
    }

    private void assertAccessKey(Archive archive, String expectedKey) {
        archive.delete("key");
        assertThat(store.lastAuthorization).contains("Credential=" + expectedKey + "/");
    }
}
