package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.Setting.Audience.DEVELOPER;
import static com.hexmoor.server.cluster.Setting.Audience.OPERATOR;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Defines every setting. The descriptions are Markdown, from which SettingsPageTest generates docs/settings.md. */
public final class SettingKeys {
    private static final int MAX_INT = 1 << 30;
    private static final long MAX_LONG = 1L << 50;

    private static final Map<String, Setting<?>> SETTINGS_BY_NAME = new TreeMap<>();

    public static final Setting.WithDefault<String> ARCHIVE_URL = register(new Setting.WithDefault<>(
            "archive_url",
            SettingType.ARCHIVE_URL,
            "",
            OPERATOR,
            "The [archive's store](deployment.md#the-archives-store). Without one there is no backup, and the"
                    + " disks grow with every transfer. A new local cluster gets `file:archive`."));

    public static final Setting.WithDefault<Long> ARCHIVE_INTERVAL_MILLIS = register(new Setting.WithDefault<>(
            "archive_interval_millis",
            SettingType.ofLong(16, 20_000),
            15_000L,
            OPERATOR,
            "The time between two uploads of a ledger's tail, at most 20,000. Lower it for a more recent "
                    + "backup, at the cost of more requests."));

    public static final Setting.WithDefault<Long> REPAIR_DELAY_MILLIS = register(new Setting.WithDefault<>(
            "repair_delay_millis",
            SettingType.ofLong(1000, 1L << 40),
            300_000L,
            OPERATOR,
            "A node that is silent for this long is [replaced](repair.md), and a site that has been back for this long gets its"
                    + " work back. Keep it above the time of a reboot."));

    public static final Setting.WithDefault<Integer> REPAIR_CONCURRENT_MOVES = register(
            new Setting.WithDefault<>(
                    "repair_concurrent_moves",
                    SettingType.ofInt(1, 1000),
                    8,
                    OPERATOR,
                    "While this many replicas are moving, repair and drains start a move only for a ledger without a majority."));

    public static final Setting.Derived<Long> HISTORY_LOCAL_BYTES = register(new Setting.Derived<>(
            "history_local_bytes",
            SettingType.ofLong(0, MAX_LONG),
            "Four fifths of the space that is free or holds history",
            OPERATOR,
            "A node deletes archived segments while its histories are larger, or while less than four times "
                    + "`replica_disk_reserve_bytes` is free. Set it where nodes share a disk."));

    public static final Setting.WithDefault<Long> HISTORY_SCRUB_BYTES_PER_SECOND = register(new Setting.WithDefault<>(
            "history_scrub_bytes_per_second",
            SettingType.ofLong(0, MAX_LONG),
            4L << 20,
            OPERATOR,
            "A node's [scrub](internals/history.md#writing-and-recovery) rate, split evenly among its replicas; 0 turns"
                    + " the scrubs off. Raise it as the history grows."));

    public static final Setting.WithDefault<Long> REPLICA_DISK_RESERVE_BYTES = register(new Setting.WithDefault<>(
            "replica_disk_reserve_bytes",
            SettingType.ofLong(0, MAX_LONG),
            512L << 20,
            OPERATOR,
            "Below this much free disk a replica stops counting toward its majority, and below a quarter of "
                    + "it stops executing."));

    public static final Setting.Derived<Long> LOG_MINIMUM_FREE_BYTES = register(new Setting.Derived<>(
            "log_minimum_free_bytes",
            SettingType.ofLong(0, MAX_LONG),
            "8 log segments",
            OPERATOR,
            "A sequencer with less free disk admits no chunks; with two such, gateways refuse new work."));

    public static final Setting.Derived<Long> HEAP_MEBIBYTES = register(new Setting.Derived<>(
            "heap_mebibytes",
            SettingType.ofLong(16, MAX_INT),
            "[By the host's memory](deployment.md#sizing)",
            OPERATOR,
            "A node's heap limit. Set it where other programs share the host."));

    public static final Setting.Derived<Integer> WORKERS = register(new Setting.Derived<>(
            "workers",
            SettingType.ofInt(1, 8),
            "[By the host's cores](deployment.md#sizing)",
            OPERATOR,
            "Threads that execute transfers."));

    public static final Setting.Derived<Integer> IO_THREADS = register(new Setting.Derived<>(
            "io_threads",
            SettingType.ofInt(0, 64),
            "[By the host's cores](deployment.md#sizing)",
            OPERATOR,
            "Threads for sockets and TLS."));

    public static final Setting.Derived<String> HASH_SECRET = register(new Setting.Derived<>(
            "hash_secret",
            SettingType.SECRET,
            "`admin_token_hash`",
            OPERATOR,
            "64 hexadecimal digits from which nodes derive the key that hashes "
                    + "[ids](ids.md#how-an-id-is-checked) and account numbers. `restore` writes it. Keep it from "
                    + "clients, and never change it: an id index keeps its first key, and replicas with different keys "
                    + "cannot confirm each other's id files."));

    public static final Setting.WithDefault<Integer> ID_MEMORY_PERCENT = register(new Setting.WithDefault<>(
            "id_memory_percent",
            SettingType.ofInt(1, 80),
            33,
            OPERATOR,
            "The share of a ledger node's heap for its [id budgets](ids.md#sizing). Ids and accounts have 73%"
                    + " together, so raise it for random ids, and lower it for more accounts. A new local cluster gets "
                    + "5."));

    public static final Setting.WithDefault<Integer> MAX_CLIENT_CONNECTIONS = register(new Setting.WithDefault<>(
            "max_client_connections",
            SettingType.ofInt(1, MAX_INT),
            16_384,
            OPERATOR,
            "HTTP and binary connections of one gateway together, lowered to fit the open file limit, and to "
                    + "one for each 48 KiB of heap (96 KiB with `tls_provider=jdk`). A further connection [replaces "
                    + "another](security.md#shares-of-a-gateway)."));

    public static final Setting.WithDefault<Integer> MAX_HTTP_BODY_BYTES = register(new Setting.WithDefault<>(
            "max_http_body_bytes",
            SettingType.ofInt(1, MAX_INT),
            32 << 20,
            OPERATOR,
            "A larger request gets status 413."));

    public static final Setting.WithDefault<Long> GATEWAY_TOKEN_LEASE_MILLIS = register(new Setting.WithDefault<>(
            "gateway_token_lease_millis",
            SettingType.ofLong(2000, MAX_INT),
            60_000L,
            OPERATOR,
            "How long reads continue [without a sequencer](security.md#tokens), and so how long a revoked "
                    + "token can read on an isolated gateway."));

    public static final Setting.WithDefault<Long> GATEWAY_STOP_DELAY_MILLIS = register(new Setting.WithDefault<>(
            "gateway_stop_delay_millis",
            SettingType.ofLong(0, 600_000),
            5000L,
            OPERATOR,
            "After SIGTERM a gateway fails `/readyz` and [keeps serving](proxies.md#how-a-gateway-stops) for this long. "
                    + "A load balancer must notice within it."));

    public static final Setting.WithDefault<String> TLS_EXTRA_NAMES = register(
            new Setting.WithDefault<>(
                    "tls_extra_names",
                    SettingType.HOST_NAMES,
                    "",
                    OPERATOR,
                    "More names in the gateways' certificates, such as [one that they share](proxies.md#one-name-for-all-gateways)."));

    public static final Setting.WithDefault<Long> ELECTION_TIMEOUT_MILLIS = register(new Setting.WithDefault<>(
            "election_timeout_millis",
            SettingType.ofLong(5, MAX_INT),
            100L,
            OPERATOR,
            "The shortest election timeout; heartbeats are five times as frequent. Twice the measured round trip "
                    + "between sequencers applies if that is longer."));

    public static final Setting.WithDefault<Long> LINK_TIMEOUT_MILLIS = register(new Setting.WithDefault<>(
            "link_timeout_millis",
            SettingType.ofLong(3000, MAX_INT),
            5000L,
            OPERATOR,
            "Silence after which a link between nodes closes; whole seconds, at least 3."));

    public static final Setting.WithDefault<String> ZONE_SCOPE = register(new Setting.WithDefault<>(
            "zone_scope",
            SettingType.ofChoice("local", "region"),
            "local",
            OPERATOR,
            "With `region`, which `init` sets for [regions](regions.md), a transfer crosses to a zone once for each "
                    + "of its sequencers. With `local`, busy gateways also send it to the relays, which relieves "
                    + "the sequencers."));

    public static final Setting.WithDefault<Integer> SIMULATED_ROUND_TRIP_MILLIS = register(new Setting.WithDefault<>(
            "simulated_round_trip_millis",
            SettingType.ofInt(0, 1000),
            0,
            OPERATOR,
            "Adds this round trip to the links between zones, to try [regions](regions.md) on one machine. "
                    + "It applies only to nodes on a loopback address."));

    public static final Setting.WithDefault<String> TRUSTED_SEQUENCERS = register(new Setting.WithDefault<>(
            "trusted_sequencers",
            SettingType.NODE_IDS,
            "",
            OPERATOR,
            "Only for [a lost majority](operations.md#a-lost-majority), or a [start without the "
                    + "archive](recovery.md#an-archive-belongs-to-one-log). A wrong value can lose acknowledged "
                    + "transfers."));

    public static final Setting.WithDefault<String> TLS_PROVIDER = register(new Setting.WithDefault<>(
            "tls_provider",
            SettingType.ofChoice("boringssl", "jdk"),
            "boringssl",
            OPERATOR,
            "`jdk` uses no native TLS library, and more CPU."));

    public static final Setting.WithDefault<String> LOG_LEVEL = register(new Setting.WithDefault<>(
            "log_level",
            SettingType.ofChoice("debug", "info", "warning", "error"),
            "info",
            OPERATOR,
            "`debug`, `info`, `warning` or `error`."));

    public static final Setting.WithDefault<Long> ACCOUNT_SCRUB_PER_SECOND = register(new Setting.WithDefault<>(
            "account_scrub_per_second",
            SettingType.ofLong(1, MAX_LONG),
            500_000L,
            DEVELOPER,
            "The mean rate at which a replica's [checkpoints](internals/storage.md#checkpoints) rehash accounts "
                    + "that have not changed."));

    public static final Setting.WithDefault<String> ADAPTIVE_WORKERS = register(new Setting.WithDefault<>(
            "adaptive_workers",
            SettingType.ofChoice("on", "off"),
            "off",
            DEVELOPER,
            "With `on`, a replica uses its workers only while it measures them to be faster, which can save "
                    + "CPU on a host with no idle cores."));

    public static final Setting.Derived<Long> BATCH_INTERVAL_MICROS = register(new Setting.Derived<>(
            "batch_interval_micros",
            SettingType.ofLong(0, MAX_INT),
            "1000, or 200 for each relay of a zone; 2000 to 5000 on average, by load",
            DEVELOPER,
            "The shortest time between batches that are not full."));

    public static final Setting.WithDefault<Integer> BATCH_MAX_BYTES = register(new Setting.WithDefault<>(
            "batch_max_bytes",
            SettingType.ofInt(1, 16 << 20),
            1 << 20,
            DEVELOPER,
            "A batch ends with the chunk that reaches this size."));

    public static final Setting.WithDefault<Long> CHECKPOINT_INTERVAL_MILLIS = register(new Setting.WithDefault<>(
            "checkpoint_interval_millis",
            SettingType.ofLong(1, MAX_INT),
            20_000L,
            DEVELOPER,
            "The mean time between a replica's checkpoints; [less for a busy "
                    + "ledger](recovery.md#starting-a-node)."));

    public static final Setting.Derived<Integer> CHUNK_COPY_MIN_BYTES = register(new Setting.Derived<>(
            "chunk_copy_min_bytes",
            SettingType.ofInt(1, MAX_INT),
            "8,192, above a gateway's share of 20 MB/s",
            DEVELOPER,
            "A gateway sends a chunk of at least this size to [all sequencers and "
                    + "relays](internals/sequencer.md#chunk-replication)."));

    public static final Setting.Derived<Integer> CLIENT_BUFFER_BYTES = register(new Setting.Derived<>(
            "client_buffer_bytes",
            SettingType.ofInt(1, MAX_INT),
            "heap / 4, from 48 MiB (or 3/8 of a smaller heap) to 1 GiB",
            DEVELOPER,
            "HTTP requests and responses, and incomplete frames, that take over 16 KiB. Past a principal's "
                    + "share, HTTP answers 429 and a binary connection closes."));

    public static final Setting.WithDefault<Long> COMMON_CHECKPOINT_POSITIONS = register(new Setting.WithDefault<>(
            "common_checkpoint_positions",
            SettingType.ofLong(1, MAX_LONG),
            1L << 24,
            DEVELOPER,
            "The distance between [common checkpoints](recovery.md#common-checkpoints), rounded down to a "
                    + "power of two."));

    public static final Setting.WithDefault<Integer> GATEWAY_CHUNK_BYTES = register(new Setting.WithDefault<>(
            "gateway_chunk_bytes",
            SettingType.ofInt(1, 256 << 10),
            256 << 10,
            DEVELOPER,
            "The size at which a chunk is sent before the tick."));

    public static final Setting.Derived<Integer> GATEWAY_GRACE_OPERATIONS = register(new Setting.Derived<>(
            "gateway_grace_operations",
            SettingType.ofInt(0, MAX_INT),
            "600,000 / gateways, at least 200,000",
            DEVELOPER,
            "A principal's waiting operations at which that wait ends early."));

    public static final Setting.WithDefault<Integer> GATEWAY_LOOKUP_RETRIES = register(new Setting.WithDefault<>(
            "gateway_lookup_retries",
            SettingType.ofInt(0, 4096),
            256,
            DEVELOPER,
            "The old operations that a connection must resend before the gateway [looks "
                    + "up](ids.md#old-retries) all of its operations."));

    public static final Setting.Derived<Long> GATEWAY_MAX_BALANCE_ITEMS = register(new Setting.Derived<>(
            "gateway_max_balance_items",
            SettingType.ofLong(2, MAX_LONG),
            "heap / 2,048, at most 400,000",
            DEVELOPER,
            "Accounts in unanswered balance reads; of what the others leave, a connection may take half and a"
                    + " principal three quarters. On a ledger with a backlog, a principal gets 1/64, and one more for "
                    + "every four of its unanswered operations."));

    public static final Setting.Derived<Long> GATEWAY_MAX_BUFFERED_BYTES = register(new Setting.Derived<>(
            "gateway_max_buffered_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 4",
            DEVELOPER,
            "Unread output of all connections, past which the largest is closed; also the limit on input that"
                    + " awaits authentication."));

    public static final Setting.Derived<Long> GATEWAY_MAX_CLIENT_QUEUED_BYTES = register(new Setting.Derived<>(
            "gateway_max_client_queued_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 8, at most 64 MiB",
            DEVELOPER,
            "Unread output at which a connection is closed; at a quarter of it, its requests are refused."));

    public static final Setting.Derived<Long> GATEWAY_MAX_OPERATIONS_IN_FLIGHT = register(new Setting.Derived<>(
            "gateway_max_operations_in_flight",
            SettingType.ofLong(2, MAX_LONG),
            "heap / 512, at most 4,000,000",
            DEVELOPER,
            "Admitted and unanswered operations; a principal may take half of what the others leave."));

    public static final Setting.WithDefault<Integer> GATEWAY_MAX_QUERIES = register(new Setting.WithDefault<>(
            "gateway_max_queries",
            SettingType.ofInt(2, MAX_INT),
            2048,
            DEVELOPER,
            "Other unanswered requests, shared likewise; a page counts once more per 125 statement entries, "
                    + "500 accounts or 1,000 log records."));

    public static final Setting.Derived<Long> GATEWAY_EVENT_RING_BYTES = register(new Setting.Derived<>(
            "gateway_event_ring_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 16",
            DEVELOPER,
            "Recent operations that a gateway keeps for readers of events; older ones are read from the replicas."));

    public static final Setting.Derived<Long> GATEWAY_EVENT_READER_BYTES = register(
            new Setting.Derived<>(
                    "gateway_event_reader_bytes",
                    SettingType.ofLong(64 << 10, MAX_LONG),
                    "heap / 8",
                    DEVELOPER,
                    "Unanswered reads of events, with their scopes and history; a principal may take half of what the others leave."));

    public static final Setting.Derived<Long> GATEWAY_MAX_UNPLACED_BYTES = register(new Setting.Derived<>(
            "gateway_max_unplaced_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 8, at most 64 MiB",
            DEVELOPER,
            "Operations that wait for the sequencer; also those that wait for the window, shared likewise."));

    public static final Setting.Derived<Integer> GATEWAY_MIN_OPERATIONS_IN_FLIGHT = register(new Setting.Derived<>(
            "gateway_min_operations_in_flight",
            SettingType.ofInt(0, MAX_INT),
            "96,000 / gateways, at least 32,000",
            DEVELOPER,
            "Waiting operations that count as a short queue; the initial window is an eighth of it, and at "
                    + "least the smaller of it and 16."));

    public static final Setting.WithDefault<Long> GATEWAY_OUTAGE_HOLD_MILLIS = register(new Setting.WithDefault<>(
            "gateway_outage_hold_millis",
            SettingType.ofLong(0, MAX_INT),
            2000L,
            DEVELOPER,
            "How long operations are admitted without a leader or a relay."));

    public static final Setting.WithDefault<Long> GATEWAY_OUTCOME_FETCH_MILLIS = register(new Setting.WithDefault<>(
            "gateway_outcome_fetch_millis",
            SettingType.ofLong(1, MAX_INT),
            250L,
            DEVELOPER,
            "The wait before a missing outcome is requested from replicas (at most half of the remaining "
                    + "timeout), plus twice its ledgers' lag."));

    public static final Setting.WithDefault<Long> GATEWAY_OVERLOAD_GRACE_MILLIS = register(new Setting.WithDefault<>(
            "gateway_overload_grace_millis",
            SettingType.ofLong(0, MAX_INT),
            1000L,
            DEVELOPER,
            "The longest wait in a long queue; twice that in a short one."));

    public static final Setting.WithDefault<Long> GATEWAY_READ_HEDGE_MILLIS = register(new Setting.WithDefault<>(
            "gateway_read_hedge_millis",
            SettingType.ofLong(1, MAX_INT),
            15L,
            DEVELOPER,
            "The least wait before a balance read is repeated on another relay, plus twice its ledgers' lag."));

    public static final Setting.Derived<Integer> GATEWAY_TARGET_DELAY_MILLIS = register(new Setting.Derived<>(
            "gateway_target_delay_millis",
            SettingType.ofInt(1, MAX_INT),
            "20 + nodes / 4",
            DEVELOPER,
            "The backlog of a ledger that the window holds."));

    public static final Setting.Derived<Integer> GATEWAY_TARGET_LATENCY_MILLIS = register(new Setting.Derived<>(
            "gateway_target_latency_millis",
            SettingType.ofInt(1, MAX_INT),
            "14 + nodes / 10",
            DEVELOPER,
            "The mean latency that one principal may cause while another is active. A higher value gives a "
                    + "dominant principal more throughput."));

    public static final Setting.Derived<Long> GATEWAY_TICK_MICROS = register(new Setting.Derived<>(
            "gateway_tick_micros",
            SettingType.ofLong(0, MAX_INT),
            "1/12 of the mean latency, from 250 to 4,000",
            DEVELOPER,
            "Under load, the interval of chunks and result frames. By default, chunks are also at least 200 "
                    + "us apart for each gateway, and 120 us for each relay; an idle gateway sends at once."));

    public static final Setting.WithDefault<Integer> HASH_RANGE_BITS = register(new Setting.WithDefault<>(
            "hash_range_bits",
            SettingType.ofInt(1, 40),
            20,
            DEVELOPER,
            "Replicas compare the hashes of their outcomes and accounts every 2^20 positions. It cannot "
                    + "change: a node whose checkpoint has another value exits, and nodes that differ refuse each "
                    + "other."));

    public static final Setting.WithDefault<Integer> HISTORY_FETCH_BYTES = register(new Setting.WithDefault<>(
            "history_fetch_bytes",
            SettingType.ofInt(1, 16 << 20),
            8 << 20,
            DEVELOPER,
            "What a replica requests from one sibling at a time; less for a node's quieter ledgers, and at "
                    + "most 1/32 of its share of the heap."));

    public static final Setting.Derived<Long> HISTORY_PAGE_BYTES = register(new Setting.Derived<>(
            "history_page_bytes",
            SettingType.ofLong(1, 256 << 10),
            "1/4096 of the replica's share of the heap",
            DEVELOPER,
            "From 4 KiB to 256 KiB. Recent blocks take up to 64 times this, and the cache of indexes about 16"
                    + " times, and that of archive reads 128 times."));

    public static final Setting.WithDefault<Long> HISTORY_SCRUB_PAUSE_MILLIS = register(new Setting.WithDefault<>(
            "history_scrub_pause_millis",
            SettingType.ofLong(1, MAX_INT),
            6L * 3_600_000,
            DEVELOPER,
            "The time between the end of one pass and the start of the next."));

    public static final Setting.WithDefault<Long> HISTORY_SEGMENT_BYTES = register(new Setting.WithDefault<>(
            "history_segment_bytes",
            SettingType.ofLong(1, 1 << 30),
            32L << 20,
            DEVELOPER,
            "A power of two from 4 KiB to 1 GiB. It cannot change: a node whose history has another size "
                    + "exits with code 78, a sequencer whose log has another stays inactive, and nodes that differ "
                    + "refuse each other."));

    public static final Setting.Derived<Integer> ID_BUFFER_ENTRIES = register(new Setting.Derived<>(
            "id_buffer_entries",
            SettingType.ofInt(1, 1 << 26),
            "A tenth of the budget at 44 B an entry, at most 524,288",
            DEVELOPER,
            "Ids collected in memory before they are written as a run."));

    public static final Setting.Derived<Integer> ID_INTERVAL_LIMIT = register(new Setting.Derived<>(
            "id_interval_limit",
            SettingType.ofInt(1, 1 << 20),
            "One for each 4 KiB of the budget, from 256 to 32,768",
            DEVELOPER,
            "Intervals in one set; each domain within the budget has one."));

    public static final Setting.WithDefault<Long> ID_PARTITION_POSITIONS = register(new Setting.WithDefault<>(
            "id_partition_positions",
            SettingType.ofLong(16, 1 << 26),
            1L << 21,
            DEVELOPER,
            "Positions in a partition. It cannot change: a node whose index has another value refuses to "
                    + "start, and nodes that differ refuse each other."));

    public static final Setting.Derived<Long> INBOUND_BUFFER_BYTES = register(new Setting.Derived<>(
            "inbound_buffer_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 32, up to 32 MiB",
            DEVELOPER,
            "On any node, received messages that may wait for the node thread before it stops reading."));

    public static final Setting.Derived<Long> LOG_CACHE_BYTES = register(new Setting.Derived<>(
            "log_cache_bytes",
            SettingType.ofLong(0, MAX_LONG),
            "heap / 16, at most 64 MiB",
            DEVELOPER,
            "Committed entries kept in memory."));

    public static final Setting.Derived<Long> LOG_INDEX_BYTES = register(new Setting.Derived<>(
            "log_index_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "heap / 4, at least 8 MiB",
            DEVELOPER,
            "The heap for the index of the older segments that ledgers need, at about 42 bytes an entry. "
                    + "Above half of it, further segments are indexed in blocks of up to 1,024 entries or 128 KiB, at "
                    + "42 bytes a block and up to 16 KiB a segment. If that fills it too, [the ledgers that pin them "
                    + "are refused](internals/sequencer.md#retention). Segments kept only for a third replica or a standby may "
                    + "take half as much again."));

    public static final Setting.Derived<Long> LOG_LAGGING_BYTES = register(new Setting.Derived<>(
            "log_lagging_bytes",
            SettingType.ofLong(0, MAX_LONG),
            "64 segments",
            DEVELOPER,
            "The most log kept only for a third replica or a standby. It also goes when free disk falls below"
                    + " 1.5 times `log_minimum_free_bytes`; `status` reports the lost protection."));

    public static final Setting.Derived<Long> LOG_SEGMENT_BYTES = register(new Setting.Derived<>(
            "log_segment_bytes",
            SettingType.ofLong(256, 32 << 20),
            "heap / 16, at most 32 MiB",
            DEVELOPER,
            "The size of a segment. One whose snapshot exceeds an eighth of this is eight snapshots long, up "
                    + "to 32 MiB."));

    public static final Setting.Derived<Long> MAX_INBOX_BYTES = register(new Setting.Derived<>(
            "max_inbox_bytes",
            SettingType.ofLong(1, MAX_LONG),
            "4% of the replica's share of the heap, at most 32 MiB",
            DEVELOPER,
            "Input that a replica holds before it stops following its relay."));

    public static final Setting.WithDefault<Integer> MAX_UNDECIDED_OPERATIONS = register(
            new Setting.WithDefault<>(
                    "max_undecided_operations",
                    SettingType.ofInt(1, MAX_INT),
                    1_000_000,
                    DEVELOPER,
                    "Above this, a replica takes no slices until it evicts, even if they [fit its "
                            + "heap](internals/architecture.md#memory-of-a-ledger-node). At half of it, a stalled replica is saturated."));

    /** An account's tag has 24 bits, the tags in use span 1.5 times their number, and one slice can exceed this limit. */
    public static final Setting.WithDefault<Integer> MAX_UNDECIDED_ACCOUNTS = register(new Setting.WithDefault<>(
            "max_undecided_accounts",
            SettingType.ofInt(1, 7_500_000),
            7_500_000,
            DEVELOPER,
            "The same limit, for the accounts of a ledger that have undecided operations."));

    public static final Setting.WithDefault<Integer> MAX_UNSETTLED_PER_ACCOUNT = register(new Setting.WithDefault<>(
            "max_unsettled_per_account",
            SettingType.ofInt(1, MAX_INT),
            2048,
            DEVELOPER,
            "The waiting checks at which an account is [saturated](internals/architecture.md#waiting-work)."));

    public static final Setting.WithDefault<Integer> PARALLEL_THRESHOLD = register(new Setting.WithDefault<>(
            "parallel_threshold",
            SettingType.ofInt(1, MAX_INT),
            512,
            DEVELOPER,
            "The waiting operations that are worth waking a worker; a value below 128 also shortens the "
                    + "workers' units of work."));

    public static final Setting.Derived<Integer> RELAY_DIRECT_NODES = register(new Setting.Derived<>(
            "relay_direct_nodes",
            SettingType.ofInt(0, MAX_INT),
            "by load",
            DEVELOPER,
            "How many of a zone's busiest ledger nodes the root serves itself."));

    public static final Setting.WithDefault<Long> RELAY_MESSAGE_INTERVAL_MICROS = register(new Setting.WithDefault<>(
            "relay_message_interval_micros",
            SettingType.ofLong(0, MAX_INT),
            100L,
            DEVELOPER,
            "A relay's next tick waits this long for each message of the last one."));

    public static final Setting.Derived<Integer> RELAY_WINDOW_POSITIONS = register(new Setting.Derived<>(
            "relay_window_positions",
            SettingType.ofInt(1, MAX_INT),
            "heap / 64, at most 4,194,304",
            DEVELOPER,
            "The positions whose outcomes a relay remembers, rounded down to a power of two. A root keeps at "
                    + "most four times as many chain links."));

    public static final Setting.WithDefault<Long> RESTORED_POSITION = register(new Setting.WithDefault<>(
            "restored_position",
            SettingType.ofLong(0, MAX_LONG),
            0L,
            DEVELOPER,
            "Written by `restore`; never change it. An empty log starts after this position, with the tokens "
                    + "in the archive's first manifest."));

    public static final Setting.WithDefault<Integer> SCAN_STEP_SLOTS = register(new Setting.WithDefault<>(
            "scan_step_slots",
            SettingType.ofInt(1, MAX_INT),
            16_384,
            DEVELOPER,
            "Account slots that a checkpoint or a scan visits between two slices."));

    public static final Setting.WithDefault<String> SCHEDULING = register(new Setting.WithDefault<>(
            "scheduling",
            SettingType.ofChoice("deferred", "bounds", "locks"),
            "deferred",
            DEVELOPER,
            "`locks` and `bounds` are the weaker rules, for comparison."));

    public static final Setting.WithDefault<Integer> SLICE_MAX_BYTES = register(new Setting.WithDefault<>(
            "slice_max_bytes",
            SettingType.ofInt(1, 16 << 20),
            1 << 20,
            DEVELOPER,
            "A reply to a recovering replica ends after this size, or sooner if the replica's heap is small."));

    public static final Setting.WithDefault<Long> SNAPSHOT_MIN_LAG_BYTES = register(new Setting.WithDefault<>(
            "snapshot_min_lag_bytes",
            SettingType.ofLong(0, MAX_LONG),
            4L << 20,
            DEVELOPER,
            "A replica that lacks more history than this asks for a snapshot."));

    private SettingKeys() {}

    /** Returns every setting, in the order of the names. */
    static Collection<Setting<?>> listSettings() {
        return Collections.unmodifiableCollection(SETTINGS_BY_NAME.values());
    }

    static @Nullable Setting<?> findSetting(String name) {
        return SETTINGS_BY_NAME.get(name);
    }

    private static <S extends Setting<?>> S register(S setting) {
        if (SETTINGS_BY_NAME.put(setting.name(), setting) != null) {
            throw new IllegalStateException("setting " + setting.name() + " is defined twice");
        }
        return setting;
    }
}
