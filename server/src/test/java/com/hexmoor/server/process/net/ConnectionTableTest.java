package com.hexmoor.server.process.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionTableTest {
    private final ConnectionTable table = new ConnectionTable(16);

    @Test
    void silentConnectionsReplaceOnlyEachOther() {
        List<Channel> member = connect("member", 12);
        List<Channel> silent = connect(ConnectionTable.ANONYMOUS, 100);
        List<Channel> late = connect("late", 1);

        assertThat(member).allMatch(Channel::isOpen);
        assertThat(late).allMatch(Channel::isOpen);
        assertThat(silent).filteredOn(Channel::isOpen).isEqualTo(silent.subList(97, 100));
    }

    @Test
    void ownersConvergeOnEqualShares() {
        List<Channel> first = connect("first", 100);
        List<Channel> quiet = connect("quiet", 1);
        List<Channel> second = connect("second", 100);
        connect(ConnectionTable.ANONYMOUS, 1);

        assertThat(quiet).allMatch(Channel::isOpen);
        assertThat(first).filteredOn(Channel::isOpen).hasSize(7);
        assertThat(second).filteredOn(Channel::isOpen).hasSize(7);
    }

    @Test
    void closingFreesTheSlots() {
        connect("first", 16).forEach(Channel::close);

        assertThat(connect("second", 16)).allMatch(Channel::isOpen);
    }

    private List<Channel> connect(String owner, int count) {
        List<Channel> channels =
                Stream.<Channel>generate(EmbeddedChannel::new).limit(count).toList();
        for (Channel channel : channels) {
            Optional.ofNullable(table.addChannel(channel)).ifPresent(Channel::close);
            ConnectionTable.setOwner(channel, owner);
        }
        return channels;
    }
}
