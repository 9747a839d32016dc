package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.schema.QueryRequest;

/** Converts a {@link Query} to and from its schema. */
public final class QueryRequests {
    private QueryRequests() {}

    /** Returns the request for query, without its timeout and principal. */
    public static QueryRequest.Builder startRequest(Query query) {
        QueryRequest.Builder request = QueryRequest.newBuilder().setPosition(query.position());
        return switch (query) {
            case Query.Lookup lookup ->
                request.setLookup(QueryRequest.Lookup.newBuilder()
                        .setPrincipal(lookup.principal())
                        .setIdHigh(lookup.idHigh())
                        .setIdLow(lookup.idLow()));
            case Query.Statement statement -> {
                var cursor = new ByteWriter();
                statement.cursor().encode(cursor);
                yield request.setStatement(QueryRequest.Statement.newBuilder()
                        .setAccount(statement.account())
                        .setFromTimeMillis(statement.fromTimeMillis())
                        .setToTimeMillis(statement.toTimeMillis())
                        .setCursor(SchemaMessages.toField(cursor))
                        .setLimit(statement.limit())
                        .setEndPosition(statement.endPosition()));
            }
            case Query.Accounts accounts -> {
                var ranges = new ByteWriter();
                ScopeRange.encodeList(accounts.ranges(), ranges);
                yield request.setAccounts(QueryRequest.Accounts.newBuilder()
                        .setRanges(SchemaMessages.toField(ranges))
                        .setLimit(accounts.limit())
                        .setNamesNode(accounts.namesNode()));
            }
            case Query.Totals totals ->
                request.setTotals(QueryRequest.Totals.newBuilder().setNamesNode(totals.namesNode()));
            case Query.PositionAt search ->
                request.setPositionAt(QueryRequest.PositionAt.newBuilder()
                        .setTimeMillis(search.timeMillis())
                        .setProbedPosition(search.probedPosition()));
            case Query.LogPositionAt search ->
                request.setLogPositionAt(QueryRequest.LogPositionAt.newBuilder()
                        .setTimeMillis(search.timeMillis())
                        .setMinPosition(search.minPosition())
                        .addAllLostLedgers(search.lostLedgers().stream().boxed().toList()));
            case Query.HoldRecords holds ->
                request.setHoldRecords(QueryRequest.HoldRecords.newBuilder()
                        .addAllHoldPositions(holds.holdPositions())
                        .setExtent(holds.extent()));
            case Query.AccountHolds holds ->
                request.setAccountHolds(QueryRequest.AccountHolds.newBuilder()
                        .setAccount(holds.account())
                        .setAfterPosition(holds.afterPosition())
                        .setLimit(holds.limit()));
            case Query.DueHolds holds ->
                request.setDueHolds(QueryRequest.DueHolds.newBuilder()
                        .setAfterMicros(holds.afterMicros())
                        .setTimeMicros(holds.timeMicros())
                        .setCursor(holds.cursor())
                        .setLimit(holds.limit()));
            case Query.Events events -> {
                var ranges = new ByteWriter();
                ScopeRange.encodeList(events.ranges(), ranges);
                yield request.setEvents(QueryRequest.Events.newBuilder()
                        .setLastPosition(events.lastPosition())
                        .setRanges(SchemaMessages.toField(ranges))
                        .addAllResolverKeys(events.resolverKeys())
                        .setMaxPartBytes(events.maxPartBytes()));
            }
            case Query.Log log ->
                request.setLog(QueryRequest.Log.newBuilder()
                        .setFromPosition(log.fromPosition())
                        .setMaxPartBytes(log.maxPartBytes()));
        };
    }

    /** Returns the query of request, or throws MalformedDataException. */
    public static Query toQuery(QueryRequest request) {
        long position = request.getPosition();
        return switch (request.getKindCase()) {
            case LOOKUP -> {
                QueryRequest.Lookup lookup = request.getLookup();
                yield new Query.Lookup(position, lookup.getPrincipal(), lookup.getIdHigh(), lookup.getIdLow());
            }
            case STATEMENT -> {
                QueryRequest.Statement statement = request.getStatement();
                yield new Query.Statement(
                        position,
                        statement.getAccount(),
                        statement.getFromTimeMillis(),
                        statement.getToTimeMillis(),
                        StatementCursor.decode(SchemaMessages.readField(statement.getCursor())),
                        statement.getLimit(),
                        statement.getEndPosition());
            }
            case ACCOUNTS -> {
                QueryRequest.Accounts accounts = request.getAccounts();
                yield new Query.Accounts(
                        position,
                        ScopeRange.decodeList(SchemaMessages.readField(accounts.getRanges())),
                        accounts.getLimit(),
                        accounts.getNamesNode());
            }
            case TOTALS -> new Query.Totals(position, request.getTotals().getNamesNode());
            case POSITION_AT -> {
                QueryRequest.PositionAt search = request.getPositionAt();
                yield new Query.PositionAt(position, search.getTimeMillis(), search.getProbedPosition());
            }
            case LOG_POSITION_AT -> {
                QueryRequest.LogPositionAt search = request.getLogPositionAt();
                yield new Query.LogPositionAt(
                        position,
                        search.getTimeMillis(),
                        search.getMinPosition(),
                        SchemaMessages.toLedgerSet(search.getLostLedgersList()));
            }
            case EVENTS -> {
                QueryRequest.Events events = request.getEvents();
                yield new Query.Events(
                        position,
                        events.getLastPosition(),
                        ScopeRange.decodeList(SchemaMessages.readField(events.getRanges())),
                        events.getResolverKeysList(),
                        events.getMaxPartBytes());
            }
            case LOG ->
                new Query.Log(
                        position,
                        request.getLog().getFromPosition(),
                        request.getLog().getMaxPartBytes());
            case HOLD_RECORDS ->
                new Query.HoldRecords(
                        position,
                        request.getHoldRecords().getHoldPositionsList(),
                        request.getHoldRecords().getExtent());
            case ACCOUNT_HOLDS -> {
                QueryRequest.AccountHolds holds = request.getAccountHolds();
                yield new Query.AccountHolds(position, holds.getAccount(), holds.getAfterPosition(), holds.getLimit());
            }
            case DUE_HOLDS -> {
                QueryRequest.DueHolds holds = request.getDueHolds();
                yield new Query.DueHolds(
                        holds.getAfterMicros(), holds.getTimeMicros(), holds.getCursor(), holds.getLimit());
            }
            case KIND_NOT_SET ->
                throw new MalformedDataException("the query for position=" + position + " has no kind");
        };
    }
}
