package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenPagesTest {
    private static final List<AccessToken> TOKENS = IntStream.rangeClosed(1, 2500)
            .mapToObj(id -> new AccessToken(Integer.toString(id), "bank", TokenRole.READ, List.of(), null))
            .toList();

    @ParameterizedTest
    @CsvSource({"5000, 2147483647, 2490", "70, 2147483647, 2490", "70, 100, 100", "1, 3, 3"})
    void listIsCompleteWhateverPageTheGatewayAccepts(int maxPageCount, int limit, int expectedCount) {
        List<AccessToken> reported = new ArrayList<>();
        var pages = new TokenPages(request -> answerRequest(request, maxPageCount), "", limit, reported::addAll);

        assertThat(pages.readTokens(10).join())
                .isEqualTo(TOKENS.subList(10, 10 + expectedCount))
                .isEqualTo(reported);
    }

    @Test
    void refusalOfEveryPageFailsTheList() {
        assertThat(new TokenPages(request -> answerRequest(request, 0), "", 100, page -> {}).readTokens(0))
                .isCompletedExceptionally();
    }

    private static CompletableFuture<List<AccessToken>> answerRequest(Request request, int maxPageCount) {
        return CompletableFuture.completedFuture((Request.ListTokens) request).thenApply(listing -> {
            if (listing.limit() > maxPageCount) {
                throw new HexmoorException(ResultCode.INVALID_REQUEST, "too large");
            }
            return TOKENS.stream()
                    .skip(listing.afterId())
                    .limit(listing.limit())
                    .toList();
        });
    }
}
