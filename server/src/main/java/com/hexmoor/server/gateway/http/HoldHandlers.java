package com.hexmoor.server.gateway.http;

import com.hexmoor.protocol.json.HoldJson;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.server.process.http.JsonResponses;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The handlers of the routes for holds. */
final class HoldHandlers {
    private HoldHandlers() {}

    static CompletableFuture<FullHttpResponse> resolveHolds(ApiRequest request, byte[] body) {
        List<Resolution> resolutions = HoldJson.parseResolutions(body);
        return request.respondWithElements(
                resolutions.size(),
                request.client().resolveHolds(resolutions),
                (json, results) -> json.writeArrayField("results", results, HoldJson::writeResult));
    }

    static CompletableFuture<FullHttpResponse> readHold(ApiRequest request) {
        long position = ApiRequest.parseLong("position", request.getString("position"), 0, Long.MAX_VALUE);
        return JsonResponses.respondWithValue(
                request.client().readHold(request.getLedger(), position), HoldJson::writeHold);
    }

    /** The cursor is the position of the previous page's last hold. */
    static CompletableFuture<FullHttpResponse> listHolds(ApiRequest request) {
        String ledger = request.getLedger();
        long account = request.getAccount();
        long afterPosition = request.getLong("cursor", 0, Long.MAX_VALUE, 0);
        int limit = ApiHandlers.getLimit(request);
        return request.respondWithPage(
                limit, () -> request.client().listHolds(ledger, account, afterPosition, limit), (json, page) -> {
                    json.writeLongField("position", page.position());
                    json.writeArrayField("holds", page.holds(), HoldJson::writePageEntry);
                    json.writeOptionalField(
                            "next_cursor",
                            page.hasMore() ? page.holds().getLast().hold() : null);
                });
    }
}
