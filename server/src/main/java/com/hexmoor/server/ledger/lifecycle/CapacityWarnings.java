package com.hexmoor.server.ledger.lifecycle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Names the trends on a ledger node that will cause refusals or endanger the backup, while there is time to act. */
public final class CapacityWarnings {
    public static final long SAMPLE_INTERVAL_NANOS = 10_000_000_000L;

    private static final long MAX_ARCHIVE_LAG_NANOS = 60_000_000_000L;
    private static final long MAX_CHECK_DELAY_NANOS = 5_000_000_000L;
    private static final int MAX_UNARCHIVED_ID_FILES = 64;
    /** A sample's cold checks count as many above this number, and above a tenth of its operations. */
    private static final int MAX_SAMPLE_CHECKS = 1000;

    private static final double MIN_DISK_DAYS = 7;
    private static final double MAX_ACCOUNT_HEAP_RATIO = 0.8;

    private static final Pattern ACCOUNT_HEAP_WARNING = Pattern.compile("^accounts take ([0-9]+)%");

    /** One replica's figures. The counts start when it is opened. */
    public record LedgerFigures(
            String code,
            long archiveLagNanos,
            long confirmationWaitNanos,
            int unarchivedIdFileCount,
            long damagedObjectCount,
            long checkDelayNanos,
            long checkCount,
            long decidedCount) {}

    private final boolean hasArchive;
    private final Map<String, LedgerFigures> previousSample = new HashMap<>();
    private final Set<String> coldLedgers = new HashSet<>();

    public CapacityWarnings(boolean hasArchive) {
        this.hasArchive = hasArchive;
    }

    public void addSample(List<LedgerFigures> ledgers) {
        coldLedgers.clear();
        for (LedgerFigures ledger : ledgers) {
            LedgerFigures previous = previousSample.put(ledger.code, ledger);
            if (previous != null
                    && ledger.checkCount - previous.checkCount
                            > Math.max(MAX_SAMPLE_CHECKS, (ledger.decidedCount - previous.decidedCount) / 10)) {
                coldLedgers.add(ledger.code);
            }
        }
    }

    /** Returns the warnings that apply. diskDaysLeft assumes that nothing more is archived. */
    public List<String> listWarnings(List<LedgerFigures> ledgers, double diskDaysLeft, double accountHeapRatio) {
        List<String> warnings = new ArrayList<>();
        Predicate<LedgerFigures> lags = ledger -> hasArchive
                && (ledger.archiveLagNanos > MAX_ARCHIVE_LAG_NANOS
                        || ledger.unarchivedIdFileCount > MAX_UNARCHIVED_ID_FILES);
        addWarning(warnings, "the archive lags, so the backup ages and the disk grows", ledgers, lags);
        Predicate<LedgerFigures> awaitsConfirmation = ledger -> ledger.confirmationWaitNanos > MAX_ARCHIVE_LAG_NANOS;
        addWarning(
                warnings,
                "uploaded segments wait for a second replica's confirmation, so the disk grows",
                ledgers,
                awaitsConfirmation);
        addWarning(
                warnings,
                "the archive has had missing or damaged objects",
                ledgers,
                ledger -> ledger.damagedObjectCount > 0);
        addWarning(
                warnings,
                "over a tenth of the operations need a cold id check, because random ids have outgrown the filter or old ids are retried",
                ledgers,
                ledger -> coldLedgers.contains(ledger.code));
        addWarning(
                warnings,
                "a cold id check has waited over 5 s for the archive or the disk",
                ledgers,
                ledger -> ledger.checkDelayNanos > MAX_CHECK_DELAY_NANOS);
        if (diskDaysLeft < MIN_DISK_DAYS && (!hasArchive || ledgers.stream().anyMatch(lags))) {
            warnings.add(formatDiskWarning(diskDaysLeft, hasArchive ? "the archive catches up" : "archive_url is set"));
        } else if (diskDaysLeft < MIN_DISK_DAYS && ledgers.stream().anyMatch(awaitsConfirmation)) {
            warnings.add(formatDiskWarning(diskDaysLeft, "a second replica confirms its segments"));
        }
        if (accountHeapRatio > MAX_ACCOUNT_HEAP_RATIO) {
            warnings.add("accounts take " + Math.round(100 * accountHeapRatio)
                    + "% of the heap that they may use; openings are refused at 100%");
        }
        return warnings;
    }

    /** Returns the percentage of the accounts' heap that a node's warnings state, or 0 if they state none. */
    public static long parseAccountHeapPercent(List<String> warnings) {
        return warnings.stream()
                .flatMap(warning -> ACCOUNT_HEAP_WARNING.matcher(warning).results())
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .reduce(0, Math::max);
    }

    private static String formatDiskWarning(double diskDaysLeft, String remedy) {
        return String.format(Locale.ROOT, "its disk will be full in %.1f days unless %s", diskDaysLeft, remedy);
    }

    private static void addWarning(
            List<String> warnings, String text, List<LedgerFigures> ledgers, Predicate<LedgerFigures> isAffected) {
        List<String> codes =
                ledgers.stream().filter(isAffected).map(LedgerFigures::code).toList();
        if (!codes.isEmpty()) {
            warnings.add(text + ": " + String.join(", ", codes));
        }
    }

    static LedgerFigures collectFigures(String code, Replica replica, long nowNanos) {
        var ids = replica.idIndex.getStatistics();
        return new LedgerFigures(
                code,
                replica.archiver == null ? 0 : replica.archiver.getLagNanos(),
                replica.archiver == null ? 0 : replica.archiver.getConfirmationWaitNanos(),
                ids.unarchivedFileCount(),
                replica.maintenance.getDamagedObjectCount()
                        + ids.damagedCount()
                        + replica.queries.getDamagedObjectCount(),
                replica.idIndex.getCheckDelayNanos(nowNanos),
                ids.checkCount(),
                replica.engine.getDecidedCount());
    }
}
