package com.hexmoor.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A released client reads only the leading fields of a frame, which must have no value that it does not know. */
class TokenCompatibilityTest {
    private static final List<ScopeRange> SCOPE = List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, 5, 9));
    private static final List<ScopeRange> EXPANDED_SCOPE = List.of(new ScopeRange(0, 5, 9), new ScopeRange(1, 5, 9));
    private static final TokenRole ROLE = TokenRole.MEMBER_ADMIN;

    private final ByteWriter out = new ByteWriter();

    @Test
    void welcomeStartsWithReleasedValues() {
        var welcome = new Welcome(List.of("USD", "EUR"), "bank", ROLE, SCOPE);
        welcome.encode(out);
        assertThat(Welcome.decode(openBody())).isEqualTo(welcome);

        ByteReader in = openBody();
        assertThat(Lists.decode(in, in::readString)).containsExactly("USD", "EUR");
        assertThat(in.readString()).isEqualTo("bank");
        assertThat(TokenRole.decode(in)).isEqualTo(TokenRole.TRANSFER);
        assertThat(ScopeRange.decodeList(in)).isEqualTo(EXPANDED_SCOPE);
    }

    @Test
    void tokenListStartsWithReleasedValues() {
        var tokens = new Reply.Tokens(List.of(new Reply.TokenInfo("2", "bank", ROLE, SCOPE, 5000)), 2);
        tokens.encode(out);
        assertThat(Reply.Tokens.decodeBody(openBody())).isEqualTo(tokens);

        ByteReader in = openBody();
        assertThat(Lists.decode(in, () -> Reply.TokenInfo.decode(in)))
                .containsExactly(new Reply.TokenInfo("2", "bank", TokenRole.TRANSFER, EXPANDED_SCOPE));
        assertThat(TokenRole.decode(in)).isEqualTo(TokenRole.TRANSFER);
    }

    private ByteReader openBody() {
        var in = new ByteReader(out.toByteArray());
        in.readByte();
        return in;
    }
}
