package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Duplicate;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The pages that one reader has got by following its cursor, and their check against the published order. It shares no code with the
 * gateway. The log does not show which debits were approved, so a reader whose principal uses approvals must have the submitter's scope.
 */
public final class EventStream {
    /**
     * A token and its first query.
     *
     * @param scope empty for an unscoped token
     * @param ledgers empty for all
     */
    public record Reader(
            String principal, TokenRole role, List<AccountRange> scope, long fromPosition, List<String> ledgers) {}

    private final Reader reader;
    private final List<Event> events = new ArrayList<>();
    private final Map<Long, Integer> indexesByPosition = new HashMap<>();

    /** For each position that a caught-up page had to cover, the number of events through the first such page. */
    private final TreeMap<Long, Integer> eventCountsByCoveredPosition = new TreeMap<>();

    private final Set<Long> positionsWithoutEntry = new HashSet<>();

    public EventStream(Reader reader) {
        this.reader = reader;
    }

    public Reader getReader() {
        return reader;
    }

    public int getEventCount() {
        return events.size();
    }

    /** If page is caught up, it must cover minPosition, which must not decrease between calls unless it is 0. */
    public void recordPage(long minPosition, EventPage page) {
        for (Event event : page.events()) {
            require(
                    indexesByPosition.put(event.position(), events.size()) == null,
                    "no event is repeated",
                    () -> reader + " got " + event);
            events.add(event);
        }
        if (page.caughtUp()) {
            eventCountsByCoveredPosition.putIfAbsent(minPosition, events.size());
        }
    }

    /** Records a page from a protocol that does not give {@link Event#entry}. */
    public void recordPageWithoutEntries(long minPosition, EventPage page) {
        page.events().forEach(event -> positionsWithoutEntry.add(event.position()));
        recordPage(minPosition, page);
    }

    /** Throws {@link PromiseViolation} unless the pages match log, the published order from the reader's first position or earlier. */
    public void checkEvents(Iterator<LogEntry> log) {
        var lastIndexesByLedger = new HashMap<String, Integer>();
        var unmatchedPositions = new TreeSet<>(indexesByPosition.keySet());
        while (log.hasNext()) {
            LogEntry entry = log.next();
            Set<String> eventLedgers = findEventLedgers(entry);
            Integer index = indexesByPosition.get(entry.position());
            if (eventLedgers.isEmpty()) {
                continue;
            }
            Map.Entry<Long, Integer> coveringPage = eventCountsByCoveredPosition.ceilingEntry(entry.position());
            require(
                    coveringPage == null || (index != null && index < coveringPage.getValue()),
                    "a caught-up cursor has returned every event",
                    () -> reader + " lacks " + entry);
            for (String ledger : eventLedgers) {
                // An event that has not been returned must not precede one that has.
                int order = index == null ? Integer.MAX_VALUE : index;
                require(
                        lastIndexesByLedger.getOrDefault(ledger, -1) <= order,
                        "events are in each ledger's order, without a gap",
                        () -> reader + " got " + entry + " ahead of an earlier event of ledger=" + ledger);
                lastIndexesByLedger.put(ledger, order);
            }
            if (index != null) {
                requireEqual(createEvent(entry), events.get(index), "an event follows its rule", reader::toString);
                unmatchedPositions.remove(entry.position());
            }
        }
        require(
                unmatchedPositions.isEmpty(),
                "a token sees no event outside its rule",
                () -> reader + " got positions=" + unmatchedPositions);
    }

    /** Returns the requested ledgers on which entry is an event of the reader. */
    private Set<String> findEventLedgers(LogEntry entry) {
        boolean isParty =
                entry.principal().equals(reader.principal) || entry.approvedBy().contains(reader.principal);
        if (entry.position() < reader.fromPosition || !(entry.result().isCommitted() || isParty)) {
            return Set.of();
        }
        boolean isResolver = entry.operation() instanceof Hold hold
                && reader.principal.equals(Objects.requireNonNullElse(hold.resolver(), entry.principal()));
        List<AccountKey> accounts = switch (entry.operation()) {
            case Transfer transfer -> listAccounts(transfer);
            case Hold hold -> listAccounts(hold.transfer());
            case HoldResolution resolution -> listAccounts(resolution.hold().transfer());
            case AccountOpening opening -> List.of(new AccountKey(opening.ledger(), opening.account()));
            case AccountUpdate update -> List.of(new AccountKey(update.ledger(), update.account()));
            case LedgerCreation _, Duplicate _ -> List.of();
        };
        return accounts.stream()
                .filter(key -> isResolver || isInScope(key.ledger(), key.account()))
                .map(AccountKey::ledger)
                .filter(ledger -> reader.ledgers.isEmpty() || reader.ledgers.contains(ledger))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Event createEvent(LogEntry entry) {
        Instant time = Objects.requireNonNull(entry.result().time());
        Status status = entry.result().status();
        LedgerOperation redacted = switch (entry.operation()) {
            case Transfer transfer when !maySeeWholeEntry(entry, transfer) -> redactTransfer(transfer);
            case Hold hold when !maySeeWholeEntry(entry, hold.transfer()) -> redactHold(hold);
            case HoldResolution resolution
            when !reader.scope.isEmpty() ->
                new HoldResolution(
                        redactHold(resolution.hold()),
                        resolution.holdPosition(),
                        resolution.requestedState(),
                        resolution.partialAmount(),
                        resolution.isOverdue());
            default -> null;
        };
        LogEntry visibleEntry = positionsWithoutEntry.contains(entry.position()) ? null : entry;
        return redacted == null
                ? new Event(entry.position(), time, entry.principal(), entry.operation(), status, visibleEntry)
                : new Event(entry.position(), time, entry.principal(), redacted, status, null);
    }

    private static List<AccountKey> listAccounts(Transfer transfer) {
        return transfer.legs().stream()
                .map(leg -> new AccountKey(leg.ledger(), leg.account()))
                .toList();
    }

    private Hold redactHold(Hold hold) {
        return new Hold(redactTransfer(hold.transfer()), hold.until(), hold.resolver());
    }

    private Transfer redactTransfer(Transfer transfer) {
        List<Leg> legs =
                transfer.legs().stream().filter(leg -> isVisible(transfer, leg)).toList();
        return new Transfer(transfer.id(), legs, List.of(), transfer.reference(), null).withData(transfer.data());
    }

    private boolean maySeeWholeEntry(LogEntry entry, Transfer transfer) {
        boolean isSubmitter = entry.principal().equals(reader.principal);
        if (reader.scope.isEmpty() || (isSubmitter && !entry.approvedBy().isEmpty())) {
            return true;
        }
        return (isSubmitter || reader.role == TokenRole.ADMIN)
                && transfer.legs().stream().allMatch(leg -> leg.amount() > 0 || isInScope(leg.ledger(), leg.account()))
                && transfer.conditions().stream()
                        .allMatch(condition -> isInScope(condition.ledger(), condition.account()));
    }

    private boolean isVisible(Transfer transfer, Leg leg) {
        List<Leg> ledgerLegs = transfer.legs().stream()
                .filter(other -> other.ledger().equals(leg.ledger()))
                .toList();
        return isInScope(leg.ledger(), leg.account())
                || (leg.amount() < 0
                        && ledgerLegs.stream().anyMatch(other -> isInScope(other.ledger(), other.account()))
                        && ledgerLegs.stream()
                                .allMatch(other -> other.amount() > 0 || other.account() == leg.account()));
    }

    private boolean isInScope(String ledger, long account) {
        return reader.scope.isEmpty()
                || reader.scope.stream()
                        .anyMatch(range ->
                                (range.ledger().equals(ledger) || range.ledger().equals("*"))
                                        && range.firstAccount() <= account
                                        && account <= range.lastAccount());
    }
}
