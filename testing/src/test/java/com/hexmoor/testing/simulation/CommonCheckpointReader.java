package com.hexmoor.testing.simulation;

import com.hexmoor.cli.cluster.ArchivedCheckpoints;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.testing.history.Observation;
import com.hexmoor.testing.history.PromiseViolation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;

/** Records the archive's common checkpoints as reads, so that the audit compares them with serial execution. */
final class CommonCheckpointReader {
    private CommonCheckpointReader() {}

    static void recordCheckpoints(SimulationContext context) {
        // A copy has none of the injected outages.
        var archive = new SimulatedArchive(context.getRandom().source());
        archive.getObjects().putAll(context.getCluster().getArchive().getObjects());
        for (String ledger : context.getCluster().getConfig().ledgers()) {
            var checkpoints = new ArchivedCheckpoints(
                            archive, context.getCluster().getConfig().clusterId())
                    .openLedger(ledger);
            for (long position = checkpoints.findAtOrBefore(Long.MAX_VALUE);
                    position > 0;
                    position = checkpoints.findAtOrBefore(position - 1)) {
                var accounts = new ArrayList<Account>();
                BigInteger issued;
                try {
                    issued = checkpoints.readAccounts(
                            position,
                            account -> accounts.add(new Account(
                                    ledger,
                                    account.number(),
                                    account.balance(),
                                    account.overdraftLimit(),
                                    AccountState.fromNumber(account.state()),
                                    account.held())));
                } catch (ArchiveException damaged) {
                    context.getStatistics().addCount("common_checkpoints.damaged", 1);
                    continue;
                }
                PromiseViolation.require(
                        accounts.stream()
                                .map(account -> BigInteger.valueOf(account.balance()))
                                .reduce(BigInteger.ZERO, BigInteger::add)
                                .equals(issued),
                        "a common checkpoint conserves its total",
                        () -> "issued=" + issued + ", accounts=" + accounts);
                accounts.sort(Comparator.comparingLong(Account::account));
                context.getHistory()
                        .recordRead(
                                position,
                                new Observation.AccountPageRead(ledger, 0, new AccountPage(position, accounts, -1)));
                context.getStatistics().addCount("common_checkpoints.checked", 1);
            }
        }
    }
}
