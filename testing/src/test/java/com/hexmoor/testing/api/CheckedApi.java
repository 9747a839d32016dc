package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Calls the shared cluster over HTTP, and checks each exchange against the OpenAPI document that the gateway serves.
 * Bodies are written with single quotes.
 */
record CheckedApi(String token, int gatewayIndex) {
    static final CheckedApi ADMIN = new CheckedApi(SharedCluster.getConfig().token(), 0);

    private static final List<HttpCaller> CALLERS =
            List.of(new HttpCaller(SharedCluster.getConfig(), 0), new HttpCaller(SharedCluster.getConfig(), 1));
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    static final JsonNode OPENAPI =
            ADMIN.sendUnchecked("GET", "/openapi.json", "").parseJson();

    static {
        // Closing every object makes a field that the document omits fail validation.
        for (JsonNode schema : OPENAPI.findParents("properties")) {
            ((ObjectNode) schema).put("additionalProperties", false);
        }
    }

    static JsonNode parseJson(String text) {
        return new HttpCaller.Response(200, "", text.replace('\'', '"').getBytes(StandardCharsets.UTF_8)).parseJson();
    }

    /** Formats a transfer within USD. */
    static String formatTransfer(Object id, long debitAccount, long creditAccount, long amount) {
        return "{'id':'%s','legs':[{'ledger':'USD','account':%d,'amount':%d},{'ledger':'USD','account':%d,'amount':%d}]}"
                .formatted(id, debitAccount, -amount, creditAccount, amount);
    }

    JsonNode get(String target) {
        return send("GET", target, "");
    }

    JsonNode submitTransfers(String... transfers) {
        return send("POST", "/v1/transfers", "{'transfers':[" + String.join(",", transfers) + "]}")
                .get("results");
    }

    /** Sends a well-formed request that must succeed. */
    JsonNode send(String method, String target, String body) {
        HttpCaller.Response response = sendUnchecked(method, target, body);
        assertThat(response.status()).as("%s", response).isEqualTo(200);
        JsonNode operation = findOperation(method, target);
        if (!body.isEmpty()) {
            assertValid(operation.at("/requestBody/content/application~1json/schema"), parseJson(body));
        }
        assertValid(
                operation
                        .at("/responses/200/content")
                        .path(response.contentType())
                        .path("schema"),
                response.parseJson());
        return response.parseJson();
    }

    /** Sends a request that must fail with a problem document, and returns its detail. */
    String expectProblem(int expectedStatus, String method, String target, String body) {
        HttpCaller.Response response = sendUnchecked(method, target, body);
        assertThat(response.status()).as("%s %s: %s", method, target, response).isEqualTo(expectedStatus);
        assertValid(
                OPENAPI.at("/components/responses/Problem/content")
                        .path(response.contentType())
                        .path("schema"),
                response.parseJson());
        return response.parseJson().get("detail").asText();
    }

    HttpCaller.Response sendUnchecked(String method, String target, String body) {
        return CALLERS.get(gatewayIndex).send(token, method, target, body.replace('\'', '"'));
    }

    private static JsonNode findOperation(String method, String target) {
        return OPENAPI.get("paths").properties().stream()
                .filter(path -> target.matches(path.getKey().replaceAll("\\{\\w+}", "[^/?]+") + "/?(\\?.*)?"))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElseThrow()
                .path(method.toLowerCase(Locale.ROOT));
    }

    private static void assertValid(JsonNode schema, JsonNode value) {
        assertThat(schema.isObject())
                .as("the document has a schema for %s", value)
                .isTrue();
        ObjectNode root = schema.deepCopy();
        root.set("components", OPENAPI.get("components"));
        assertThat(SCHEMAS.getSchema(root).validate(value))
                .as("violations in %s", value)
                .isEmpty();
    }
}
