package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

/** The controls of tokens and transfers through HTTP, checked against the OpenAPI document. */
class ControlsApiTest {
    @Test
    void tokenEndsAtItsExpiry() throws InterruptedException {
        Instant expiresAt = Instant.now().plusSeconds(5).truncatedTo(ChronoUnit.SECONDS);
        JsonNode token = CheckedApi.ADMIN.send(
                "POST", "/v1/tokens", "{'principal':'expiring','role':'read','expires_at':'" + expiresAt + "'}");
        assertThat(token.get("expires_at").asText()).isEqualTo(expiresAt.toString());

        Thread.sleep(Math.max(0, Duration.between(Instant.now(), expiresAt).toMillis() + 1));
        assertThat(new CheckedApi(token.get("token").asText(), 1).expectProblem(401, "GET", "/v1/ledgers", ""))
                .contains("expired");
    }
}
