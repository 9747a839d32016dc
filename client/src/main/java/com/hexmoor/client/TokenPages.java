package com.hexmoor.client;

import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One listing of tokens. It reads pages, and makes them smaller when a gateway refuses one as too large for its heap. */
final class TokenPages {
    private static final int FIRST_PAGE_COUNT = 1000;

    private final Function<Request, CompletableFuture<List<AccessToken>>> sendRequest;
    private final String principal;
    private final int limit;
    private final Consumer<List<AccessToken>> onPage;
    private final List<AccessToken> listed = new ArrayList<>();

    TokenPages(
            Function<Request, CompletableFuture<List<AccessToken>>> sendRequest,
            String principal,
            int limit,
            Consumer<List<AccessToken>> onPage) {
        this.sendRequest = sendRequest;
        this.principal = principal;
        this.limit = limit;
        this.onPage = onPage;
    }

    CompletableFuture<List<AccessToken>> readTokens(long afterId) {
        return readPages(afterId, FIRST_PAGE_COUNT);
    }

    private CompletableFuture<List<AccessToken>> readPages(long afterId, int maxPageCount) {
        int pageCount = Math.min(maxPageCount, limit - listed.size());
        return sendRequest
                .apply(new Request.ListTokens(principal, afterId, pageCount))
                .handle((page, failure) -> {
                    if (failure != null) {
                        return pageCount > 1 && isInvalidRequest(failure)
                                ? readPages(afterId, Math.max(1, pageCount / 4))
                                : CompletableFuture.<List<AccessToken>>failedFuture(failure);
                    }
                    onPage.accept(page);
                    listed.addAll(page);
                    return page.size() < pageCount || listed.size() == limit
                            ? CompletableFuture.completedFuture(List.copyOf(listed))
                            : readPages(Long.parseLong(page.get(pageCount - 1).id()), pageCount);
                })
                .thenCompose(Function.identity());
    }

    private static boolean isInvalidRequest(Throwable failure) {
        return failure.getCause() instanceof HexmoorException error && error.getCode() == ResultCode.INVALID_REQUEST;
    }
}
