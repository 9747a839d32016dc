package com.hexmoor.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class OpenApiTest {
    @Test
    void documentsExactlyTheRoutesAndTheirQueryParameters() throws IOException {
        JsonNode document = new ObjectMapper().readTree(ApiHandlers.class.getResourceAsStream("openapi.json"));
        List<String> documented = new ArrayList<>();
        for (var path : document.get("paths").properties()) {
            for (var operation : path.getValue().properties()) {
                List<String> queryNames = operation
                        .getValue()
                        .path("parameters")
                        .valueStream()
                        .map(parameter -> parameter.has("$ref")
                                ? document.at(parameter.get("$ref").asText().substring(1))
                                : parameter)
                        .filter(parameter -> parameter.get("in").asText().equals("query"))
                        .map(parameter -> parameter.get("name").asText())
                        .filter(name -> !name.equals("timeout_ms"))
                        .toList();
                documented.add(operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + queryNames);
            }
        }
        List<String> expected =
                new ArrayList<>(List.of("GET /healthz[]", "GET /readyz[]", "GET /metrics[]", "GET /v1/status[]"));
        ApiHandlers.ROUTES.forEach(
                route -> expected.add(route.method() + " " + String.join("/", route.segments()) + route.queryNames()));

        assertThat(documented).containsExactlyInAnyOrderElementsOf(expected);
    }
}
