package com.hexmoor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final int TRANSFER_COUNT = 400_000;
    private static final int ACCOUNT_COUNT = 50_000;

    @Test
    void clearingHasTheStatedMix() {
        Mix mix = runWorkload(Workload.CLEARING, 40);
        assertThat(mix.fxCount / mix.transferCount).isCloseTo(0.15, within(0.005));
        assertThat(mix.makerCount / mix.transferCount).isCloseTo(0.30, within(0.005));
        assertThat(mix.usdPaymentCount / (mix.transferCount - mix.fxCount)).isCloseTo(0.35, within(0.01));
        assertThat(mix.rejectedCount / mix.transferCount).isBetween(0.008, 0.012);
        assertThat(mix.lastLedgerRejectedCount / mix.fxRejectedCount).isBetween(0.3, 0.7);
        assertThat(mix.duplicateCount / mix.transferCount).isCloseTo(0.005, within(0.0001));
        assertThat(mix.readCount / mix.transferCount).isCloseTo(0.05, within(0.0001));
    }

    @Test
    void domesticHasTheStatedMix() {
        Mix mix = runWorkload(Workload.DOMESTIC, 40);
        assertThat(mix.bankPaymentCount / mix.transferCount).isCloseTo(0.9, within(0.005));
        assertThat(mix.fxCount / mix.transferCount).isCloseTo(0.015, within(0.002));
        assertThat(mix.largestBankCount / mix.transferCount).isCloseTo(0.30, within(0.01));
        assertThat(mix.rejectedCount / mix.transferCount).isBetween(0.04, 0.06);
    }

    @Test
    void domesticHasMostAccountsOnTheFirstLedger() {
        Population population = new Population(Workload.DOMESTIC, 40, 2_000_000_000);
        assertThat(IntStream.range(0, 40).mapToLong(population::getAccountCount).sum())
                .isEqualTo(2_000_000_000);
        assertThat(population.getAccountCount(0) / 2e9).isCloseTo(0.9 + 0.1 * 0.35, within(0.005));
    }

    @Test
    void uniformHasFxAndNoMakers() {
        Mix mix = runWorkload(Workload.UNIFORM, 40);
        assertThat(mix.makerCount).isZero();
        assertThat(mix.fxCount / mix.transferCount).isCloseTo(0.15, within(0.005));
        assertThat(mix.rejectedCount / mix.transferCount).isBetween(0.008, 0.012);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void tightMakersStillRejectFxInTheSecondHalf(int ledgerCount) {
        Mix mix = runWorkload(Workload.TIGHT_MAKERS, ledgerCount);
        assertThat(mix.fxRejectedCount / mix.fxCount).isBetween(0.10, 0.25);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void clusterWithFewLedgersGetsValidTransfers(int ledgerCount) {
        Mix mix = runWorkload(Workload.CLEARING, ledgerCount);
        assertThat(mix.fxCount > 0).isEqualTo(ledgerCount > 1);
        assertThat(mix.rejectedCount / mix.transferCount).isBetween(0.008, 0.012);
    }

    @Test
    void seedSelectsTheContentAndKeySelectsTheId() {
        Population population = new Population(Workload.CLEARING, 40, ACCOUNT_COUNT);
        Operation first = new Operation();
        Operation second = new Operation();
        new TransferGenerator(population, 1, 100).fillTransfer(7, first);
        new TransferGenerator(population, 1, 200).fillTransfer(7, second);
        assertThat(second.legAmounts).isEqualTo(first.legAmounts);
        assertThat(TransferGenerator.isGeneratedId(100, first.idHigh, first.idLow))
                .isTrue();
        assertThat(TransferGenerator.isGeneratedId(100, second.idHigh, second.idLow))
                .isFalse();
        new TransferGenerator(population, 2, 100).fillTransfer(7, second);
        assertThat(Fingerprints.hashContent(second)).isNotEqualTo(Fingerprints.hashContent(first));
    }

    @Test
    void populationHasExactlyTheRequestedAccounts() {
        Population population = new Population(Workload.CLEARING, 40, 30_000_000);
        assertThat(IntStream.range(0, 40).map(population::getAccountCount).sum())
                .isEqualTo(30_000_000);
    }

    @Test
    void ranksFollowZipf() {
        int[] counts = new int[21];
        ZipfSampler sampler = new ZipfSampler(20);
        SplittableRandom random = new SplittableRandom(1);
        IntStream.range(0, 4_000_000).forEach(_ -> counts[sampler.sampleRank(random)]++);
        for (int rank = 2; rank <= 20; rank++) {
            assertThat((double) counts[rank] / counts[1]).isCloseTo(Math.pow(rank, -0.9), withinPercentage(1.2));
        }
    }

    @Test
    void arrivalsArePoisson() {
        PoissonArrivals arrivals = new PoissonArrivals(1000, new SplittableRandom(1));
        int longIntervalCount = 0;
        for (int index = 0; index < 100_000; index++) {
            long previousNanos = arrivals.getDueNanos();
            arrivals.advanceArrival();
            longIntervalCount += arrivals.getDueNanos() - previousNanos > 1_000_000 ? 1 : 0;
        }
        assertThat(arrivals.getDueNanos() / 1e9).isCloseTo(100, withinPercentage(1));
        assertThat(longIntervalCount / 100_000.0).isCloseTo(Math.exp(-1), within(0.005));
    }

    /** Returns the mix of the second half of a run, when any drift of the balances has had time to show. */
    private static Mix runWorkload(Workload workload, int ledgerCount) {
        Population population = new Population(workload, ledgerCount, ACCOUNT_COUNT);
        SerialExecutor executor = new SerialExecutor();
        Operation operation = new Operation();
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            for (int index = 0; index < population.getAccountCount(ledger); index++) {
                population.fillOpening(ledger, index, operation);
                executor.execute(operation, 1, executor.getLastPosition() + 1, 0);
            }
        }
        Traffic traffic = new GeneratedTraffic(population, 1, 42, BenchOptions.IdKind.RANDOM, 0, 1, 1000);
        Mix mix = new Mix();
        for (int index = 0; index < TRANSFER_COUNT; index++) {
            int flags = traffic.takeTransfer(operation);
            int outcome = executor.execute(operation, 1, executor.getLastPosition() + 1, 0);
            if (index >= TRANSFER_COUNT / 2) {
                mix.addTransfer(operation, flags, outcome);
            }
        }
        return mix;
    }

    private static final class Mix {
        double transferCount;
        double fxCount;
        double makerCount;
        double usdPaymentCount;
        double bankPaymentCount;
        double largestBankCount;
        double rejectedCount;
        double fxRejectedCount;
        double lastLedgerRejectedCount;
        double duplicateCount;
        double readCount;

        void addTransfer(Operation transfer, int flags, int outcome) {
            assertThat(Outcome.isDuplicate(outcome)).isEqualTo((flags & Traffic.RETRY) != 0);
            if (Outcome.isDuplicate(outcome)) {
                duplicateCount++;
                return;
            }
            boolean isFx = transfer.participantCount > 1;
            transferCount++;
            fxCount += isFx ? 1 : 0;
            makerCount += (flags & Traffic.MARKET_MAKER) != 0 ? 1 : 0;
            readCount += (flags & Traffic.WITH_READ) != 0 ? 1 : 0;
            usdPaymentCount += !isFx && transfer.legLedgers[0] == 0 ? 1 : 0;
            if (!isFx && transfer.legCount == 4) {
                long largestBank = Workload.DOMESTIC.getFirstAccount() + Workload.DOMESTIC.getMakerCount();
                bankPaymentCount++;
                largestBankCount +=
                        transfer.legAccounts[2] == largestBank || transfer.legAccounts[3] == largestBank ? 1 : 0;
            }
            if (outcome != Outcome.COMMITTED) {
                assertThat(Outcome.getCode(outcome)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
                rejectedCount++;
                fxRejectedCount += isFx ? 1 : 0;
                lastLedgerRejectedCount += isFx && Outcome.getLegIndex(outcome) == transfer.legCount - 2 ? 1 : 0;
            }
        }
    }
}
