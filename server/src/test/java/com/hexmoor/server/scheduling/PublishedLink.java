package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.ResultStream;
import java.util.ArrayList;
import java.util.List;

/** A chain link as a relay decodes it. */
record PublishedLink(long position, long delta, boolean unsettled) {
    /** Returns the links that publisher has not yet published. */
    static List<PublishedLink> publishLinks(ChainPublisher publisher) {
        var stream = new ResultStream();
        publisher.publishChains(stream);
        var bytes = new ByteWriter();
        stream.drainTo(bytes);
        var links = new ArrayList<PublishedLink>();
        ResultStream.decode(new ByteReader(bytes.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onChainLink(
                    long position,
                    long account,
                    long delta,
                    long amount,
                    int rank,
                    int code,
                    long minimum,
                    long maximum) {
                links.add(new PublishedLink(position, delta, code != Entry.SETTLED));
            }
        });
        return links;
    }
}
