package com.hexmoor.server.process.archive;

import com.hexmoor.server.cluster.ArchiveUrl;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Configures the S3 client from the archive's URL, the environment and the profile files. Only credentials come from elsewhere. */
final class S3Clients {
    /** The default of 50 is below the number of a ledger node's threads that call the archive. */
    private static final int MAX_CONNECTION_COUNT = 256;

    private S3Clients() {}

    /** Throws if there are no credentials yet, because the client reads a profile's region and endpoint only now. */
    static S3Client createClient(ArchiveUrl.Bucket bucket) {
        DefaultCredentialsProvider credentials = DefaultCredentialsProvider.builder()
                // Each request reads the files, so rotated keys need no restart. ProfileFileSupplier.defaultSupplier()
                // misses a file that appears later, or has an older modification time.
                .profileFile(ProfileFile::defaultProfileFile)
                .build();
        try {
            credentials.resolveCredentials();
        } catch (RuntimeException absent) {
            credentials.close();
            throw absent;
        }
        return S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder()
                        .socketTimeout(Duration.ofSeconds(15))
                        .maxConnections(MAX_CONNECTION_COUNT))
                .credentialsProvider(credentials)
                .overrideConfiguration(configuration ->
                        configuration.retryStrategy(retries -> retries.retryOnException(S3Clients::isWriteConflict)))
                // Readers verify the content. The client would report a damaged object as an outage, which nothing
                // repairs.
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .region(selectRegion(bucket))
                .endpointOverride(bucket.endpoint())
                .endpointProvider(S3Clients::resolveEndpoint)
                .build();
    }

    /** A custom endpoint from any source gets path-style requests, because other stores rarely have a DNS name for each bucket. */
    private static CompletableFuture<Endpoint> resolveEndpoint(S3EndpointParams parameters) {
        return S3EndpointProvider.defaultProvider()
                .resolveEndpoint(
                        parameters.endpoint() == null
                                ? parameters
                                : parameters.toBuilder().forcePathStyle(true).build());
    }

    /** Amazon S3 refuses one of two concurrent conditional writes in this way, and the client does not retry it by default. */
    private static boolean isWriteConflict(Throwable failure) {
        return failure instanceof S3Exception refusal
                && "ConditionalRequestConflict".equals(refusal.awsErrorDetails().errorCode());
    }

    private static Region selectRegion(ArchiveUrl.Bucket bucket) {
        return bucket.region() != null
                ? Region.of(bucket.region())
                : new AwsRegionProviderChain(
                                new SystemSettingsRegionProvider(),
                                new AwsProfileRegionProvider(),
                                () -> Region.US_EAST_1)
                        .getRegion();
    }
}
