package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class AddressSelectorTest {
    private final AddressSelector selector = new AddressSelector(host -> new InetAddress[] {
        InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), InetAddress.getByAddress(new byte[] {127, 0, 0, 1})
    });

    @Test
    void addressThatRefusesIsNeverSelected() throws Exception {
        try (var server = new ServerSocket(0, 10, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            for (int count = 0; count < 3; count++) {
                assertThat(selector.selectAddress("gateway", server.getLocalPort()))
                        .isEqualTo(server.getLocalSocketAddress());
            }
        }
    }

    @Test
    void eachSelectionStartsWithTheNextAddress() throws Exception {
        // No socket can listen on port 0.
        assertThat(selector.selectAddress("gateway", 0).getHostString()).isEqualTo("127.0.0.2");
        assertThat(selector.selectAddress("gateway", 0).getHostString()).isEqualTo("127.0.0.1");
    }
}
