package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Duplicate;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays the published order on the serial executor, checks every outcome, and keeps every version of the state. */
final class SerialHistory {
    private record ClaimKey(String principal, String ledger, TransferId id) {}

    private final LedgerCodes ledgers;
    private final List<LogEntry> log;
    private final SerialExecutor executor = new SerialExecutor();
    private final Operation operation = new Operation();
    private final Map<String, Integer> principalNumbers = new HashMap<>();
    private final Map<ClaimKey, LogEntry> claims = new HashMap<>();
    private final Map<AccountKey, List<StatementEntry>> statements = new HashMap<>();
    /** By ledger, then account number, then the position of the change. */
    private final Map<String, NavigableMap<Long, NavigableMap<Long, Account>>> versions = new HashMap<>();

    SerialHistory(LedgerCodes ledgers, List<LogEntry> log) {
        this.ledgers = ledgers;
        this.log = log;
        Instant lastTime = Instant.EPOCH;
        for (int index = 0; index < log.size(); index++) {
            LogEntry entry = log.get(index);
            requireEqual(index + 1L, entry.position(), "dense positions", entry::toString);
            Instant time = Objects.requireNonNull(entry.result().time());
            require(!time.isBefore(lastTime), "time never decreases", entry::toString);
            lastTime = time;
            replayEntry(entry, time);
        }
    }

    List<LogEntry> getLog() {
        return log;
    }

    /** Returns the entry at a position that subject has shown to a client. */
    LogEntry getEntry(long position, Object subject) {
        requirePublished(position, subject);
        return log.get((int) position - 1);
    }

    void requirePublished(long position, Object subject) {
        require(
                position <= log.size(),
                "acknowledged means saved",
                () -> "the published order ends at position=" + log.size() + ", before " + subject);
    }

    @Nullable
    Account findAccount(AccountKey key, long position) {
        NavigableMap<Long, Account> history = getVersions(key.ledger()).get(key.account());
        Map.Entry<Long, Account> version = history == null ? null : history.floorEntry(position);
        return version == null ? null : version.getValue();
    }

    /** Returns the accounts that exist at position, from firstAccount on, in number order. */
    List<Account> listAccounts(String ledger, long firstAccount, long position) {
        return getVersions(ledger).tailMap(firstAccount).values().stream()
                .map(history -> history.floorEntry(position))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue)
                .toList();
    }

    BigInteger computeIssued(String ledger, long position) {
        return getVersions(ledger).values().stream()
                .filter(history -> history.firstKey() <= position)
                .map(history ->
                        BigInteger.valueOf(history.firstEntry().getValue().balance()))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    @Nullable
    LogEntry findClaim(String principal, String ledger, TransferId id) {
        return claims.get(new ClaimKey(principal, ledger, id));
    }

    List<StatementEntry> listStatement(AccountKey key, long position) {
        return statements.getOrDefault(key, List.of()).stream()
                .filter(entry -> entry.position() <= position)
                .toList();
    }

    private void replayEntry(LogEntry entry, Instant time) {
        if (entry.operation() instanceof LedgerCreation creation) {
            operation.type = Operation.CREATE_LEDGER;
            operation.ledger = ledgers.getIndex(creation.ledger());
        } else if (entry.submittedOperation() instanceof HoldResolution resolution) {
            HoldMapper.fillResolution(resolution, ledgers, operation);
            LogEntry original = entry.originalPosition() == 0 ? entry : getEntry(entry.originalPosition(), entry);
            requireEqual(
                    !Objects.requireNonNull(original.result().time())
                            .isBefore(resolution.hold().until()),
                    resolution.isOverdue(),
                    "nothing posts from the deadline on",
                    entry::toString);
        } else {
            OperationMapper.fillOperation(entry.submittedOperation(), ledgers, operation);
        }
        int principal = principalNumbers.computeIfAbsent(entry.principal(), name -> principalNumbers.size());
        int outcome = executor.execute(operation, principal, entry.position(), time.toEpochMilli());
        TransferId id = entry.operation().id();
        var expected = new LogEntry(
                entry.principal(),
                entry.operation(),
                Result.fromOutcome(id, outcome, entry.position(), time.toEpochMilli()),
                executor.getOriginalPosition(),
                entry.approvedBy());
        requireEqual(expected, entry, "serial equivalence", () -> "outcome at position=" + entry.position());
        if (entry.operation() instanceof Duplicate duplicate) {
            requireEqual(
                    getEntry(entry.originalPosition(), entry).operation(),
                    duplicate.repeated(),
                    "a duplicate shows its original",
                    entry::toString);
        }
        for (int index = 0; id != null && !operation.resolvesHold() && index < operation.participantCount; index++) {
            claims.putIfAbsent(
                    new ClaimKey(entry.principal(), ledgers.getCode(operation.participants[index]), id), entry);
        }
        if (outcome == Outcome.COMMITTED) {
            listWrittenAccounts(entry.operation()).forEach(key -> recordVersion(key, entry, time));
        }
    }

    private static List<AccountKey> listWrittenAccounts(LedgerOperation operation) {
        return switch (operation) {
            case Transfer transfer ->
                transfer.legs().stream()
                        .map(leg -> new AccountKey(leg.ledger(), leg.account()))
                        .distinct()
                        .toList();
            case Hold hold -> listWrittenAccounts(hold.transfer());
            case HoldResolution resolution -> listWrittenAccounts(resolution.hold());
            case AccountOpening opening -> List.of(new AccountKey(opening.ledger(), opening.account()));
            case AccountUpdate update -> List.of(new AccountKey(update.ledger(), update.account()));
            case LedgerCreation _, Duplicate _ -> List.of();
        };
    }

    private void recordVersion(AccountKey key, LogEntry entry, Instant time) {
        Account previous = findAccount(key, entry.position());
        SerialLedger.Account current = Objects.requireNonNull(
                executor.getLedger(ledgers.getIndex(key.ledger())).findAccount(key.account()));
        var account = new Account(
                key.ledger(),
                key.account(),
                current.balance(),
                current.overdraftLimit(),
                AccountState.fromNumber(current.state()),
                current.held());
        getVersions(key.ledger())
                .computeIfAbsent(key.account(), number -> new TreeMap<>())
                .put(entry.position(), account);
        Transfer transfer = switch (entry.operation()) {
            case Transfer plain -> plain;
            case HoldResolution resolution
            when resolution.getResultingState() == HoldState.POSTED ->
                resolution.hold().transfer();
            default -> null;
        };
        if (previous != null && transfer != null) {
            long amount = account.balance() - previous.balance();
            statements
                    .computeIfAbsent(key, _ -> new ArrayList<>())
                    .add(new StatementEntry(
                            entry.position(),
                            time,
                            transfer.id(),
                            transfer.reference(),
                            amount,
                            account.balance(),
                            findPayer(transfer, key)));
        }
    }

    private static @Nullable Long findPayer(Transfer transfer, AccountKey key) {
        Set<Long> payers = transfer.legs().stream()
                .filter(leg -> leg.amount() < 0 && leg.ledger().equals(key.ledger()))
                .map(Leg::account)
                .collect(Collectors.toSet());
        return payers.size() == 1 && !payers.contains(key.account())
                ? payers.iterator().next()
                : null;
    }

    private NavigableMap<Long, NavigableMap<Long, Account>> getVersions(String ledger) {
        return versions.computeIfAbsent(ledger, _ -> new TreeMap<>());
    }
}
