package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequencerWarmUpTest {
    @Test
    void everyPairOfSequencersCommits() {
        assertThat(SequencerWarmUp.runFailovers()).hasSize(3).allMatch(chunkCount -> chunkCount > 100);
    }
}
