package com.hexmoor.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Duplicate;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.protocol.model.Transfer;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes the value types as JSON, with 64-bit values as decimal strings. Closing it leaves the stream open. */
public final class JsonOutput implements Closeable, Flushable {
    private static final JsonFactory FACTORY =
            new JsonFactory().setRootValueSeparator(null).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private static final Instant MIN_TIME = Instant.parse("0000-01-01T00:00:00Z");
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

    private final JsonGenerator out;

    // The operations of a batch share one time, and formatting it costs more than the rest of a result.
    private @Nullable Instant lastTime;
    private String lastTimeText = "";

    /** Writes one value. */
    public interface ValueWriter<T> {
        void write(JsonOutput json, T value) throws IOException;
    }

    public JsonOutput(OutputStream stream) throws IOException {
        out = FACTORY.createGenerator(stream);
    }

    /** Returns the generator, for the structure around the values. */
    public JsonGenerator getGenerator() {
        return out;
    }

    /** Ends a line of JSON Lines. */
    public void writeNewline() throws IOException {
        out.writeRaw('\n');
    }

    public void writeLongField(String name, long value) throws IOException {
        out.writeStringField(name, Long.toString(value));
    }

    /** Writes value's string form, unless value is null. */
    public void writeOptionalField(String name, @Nullable Object value) throws IOException {
        if (value != null) {
            out.writeStringField(name, value.toString());
        }
    }

    public <T> void writeArrayField(String name, List<T> elements, ValueWriter<T> writer) throws IOException {
        out.writeArrayFieldStart(name);
        for (T element : elements) {
            writer.write(this, element);
        }
        out.writeEndArray();
    }

    public void writeResult(Result result) throws IOException {
        out.writeStartObject();
        writeResultFields(result);
        out.writeEndObject();
    }

    void writeResultFields(Result result) throws IOException {
        writeOptionalField("id", result.id());
        writeStatusFields(result);
        if (result.duplicate()) {
            out.writeBooleanField("duplicate", true);
        }
        if (result.originalStatus() != null) {
            writeLongField("original_position", result.originalPosition());
            writeOptionalField("original_status", result.originalStatus());
        }
        if (result.time() != null) {
            writePositionFields(result.position(), result.time());
        }
        writeOptionalField("message", result.message());
    }

    /** Writes a transfer in the form that {@link OperationJson} parses. */
    public void writeTransfer(Transfer transfer) throws IOException {
        out.writeStartObject();
        writeTransferFields(transfer, "legs");
        writeStringsField("approvals", transfer.approvals());
        out.writeEndObject();
    }

    public void writeLogEntry(LogEntry entry) throws IOException {
        out.writeStartObject();
        Instant time = entry.result().time();
        if (time != null) {
            writePositionFields(entry.position(), time);
        }
        out.writeStringField("principal", entry.principal());
        writeStringsField("approved_by", entry.approvedBy());
        if (entry.operation() instanceof Duplicate) {
            out.writeStringField("type", "duplicate");
            writeOptionalField("id", entry.operation().id());
            writeLongField("original_position", entry.originalPosition());
            out.writeObjectFieldStart("repeated");
            writeOperationFields(entry.submittedOperation());
            writeStatusFields(entry.result());
            out.writeEndObject();
        } else {
            writeOperationFields(entry.operation());
            writeStatusFields(entry.result());
        }
        out.writeEndObject();
    }

    public void writeEvent(Event event) throws IOException {
        LogEntry entry = event.entry();
        if (entry != null) {
            writeLogEntry(entry);
            return;
        }
        out.writeStartObject();
        writePositionFields(event.position(), event.time());
        out.writeStringField("principal", event.principal());
        writeOperationFields(event.operation());
        writeOptionalField("status", event.status());
        out.writeEndObject();
    }

    /** Writes the fields of page that follow its events. */
    public void writeEventCursorFields(EventPage page) throws IOException {
        out.writeStringField("next_cursor", page.nextCursor());
        out.writeBooleanField("caught_up", page.caughtUp());
        writeStringsField("unavailable_ledgers", page.unavailableLedgers());
    }

    public void writeAccount(Account account) throws IOException {
        out.writeStartObject();
        writeAccountFields(account);
        out.writeEndObject();
    }

    public void writeAccountFields(Account account) throws IOException {
        writeKeyFields(account.ledger(), account.account());
        writeLongField("balance", account.balance());
        writeLongField("held", account.held());
        writeLongField("available", account.available());
        writeLongField("overdraft_limit", account.overdraftLimit());
        writeOptionalField("state", account.state());
    }

    public void writeKeyFields(String ledger, long account) throws IOException {
        out.writeStringField("ledger", ledger);
        writeLongField("account", account);
    }

    public void writeStatementEntry(StatementEntry entry) throws IOException {
        out.writeStartObject();
        writePositionFields(entry.position(), entry.time());
        writeOptionalField("transfer_id", entry.id());
        writeOptionalField("reference", entry.reference());
        writeLongField("amount", entry.amount());
        writeLongField("balance_after", entry.balanceAfter());
        writeOptionalField("payer", entry.payer());
        out.writeEndObject();
    }

    public void writeLedgerTotals(LedgerTotals totals) throws IOException {
        out.writeStartObject();
        out.writeStringField("ledger", totals.ledger());
        writeLongField("position", totals.position());
        writeLongField("account_count", totals.accountCount());
        writeOptionalField("total", totals.total());
        writeOptionalField("issued", totals.issued());
        out.writeEndObject();
    }

    public void writeToken(AccessToken token) throws IOException {
        out.writeStartObject();
        out.writeStringField("id", token.id());
        out.writeStringField("principal", token.principal());
        out.writeStringField("role", token.role().name().toLowerCase(Locale.ROOT));
        if (!token.scope().isEmpty()) {
            writeArrayField("scope", token.scope(), (json, range) -> {
                out.writeStartObject();
                out.writeStringField("ledger", range.ledger());
                writeLongField("first_account", range.firstAccount());
                writeLongField("last_account", range.lastAccount());
                out.writeEndObject();
            });
        }
        if (token.expiresAt() != null) {
            out.writeStringField("expires_at", formatExpiry(token.expiresAt()));
        }
        writeOptionalField("token", token.secret());
        out.writeEndObject();
    }

    @Override
    public void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    /** Omits the field if values is empty. */
    private void writeStringsField(String name, List<String> values) throws IOException {
        if (!values.isEmpty()) {
            writeArrayField(name, values, (json, value) -> out.writeString(value));
        }
    }

    private void writePositionFields(long position, Instant time) throws IOException {
        if (!time.equals(lastTime)) {
            lastTime = time;
            lastTimeText = TIME_FORMAT.format(time);
        }
        writeLongField("position", position);
        out.writeStringField("time", lastTimeText);
    }

    private void writeStatusFields(Result result) throws IOException {
        writeOptionalField("status", result.status());
        writeOptionalField("code", result.isCommitted() ? null : result.code());
        if (result.leg() >= 0) {
            out.writeNumberField("leg", result.leg());
        }
        if (result.condition() >= 0) {
            out.writeNumberField("condition", result.condition());
        }
    }

    private void writeOperationFields(LedgerOperation operation) throws IOException {
        if (operation instanceof Transfer transfer) {
            out.writeStringField("type", "transfer");
            writeTransferFields(transfer, "legs");
        } else if (operation instanceof Hold hold) {
            out.writeStringField("type", "hold");
            writeTransferFields(hold.transfer(), "held_legs");
            out.writeObjectFieldStart("hold");
            writeHoldTerms(hold);
            out.writeEndObject();
        } else if (operation instanceof HoldResolution resolution) {
            writeResolutionFields(resolution);
        } else if (operation instanceof AccountOpening opening) {
            out.writeStringField("type", "open_account");
            writeKeyFields(opening.ledger(), opening.account());
            writeLongField("opening_balance", opening.openingBalance());
            writeLongField("overdraft_limit", opening.overdraftLimit());
            writeOptionalField("state", opening.state());
        } else if (operation instanceof AccountUpdate update) {
            out.writeStringField("type", "update_account");
            writeOptionalField("id", update.id());
            writeKeyFields(update.ledger(), update.account());
            writeOptionalField("overdraft_limit", update.overdraftLimit());
            writeOptionalField("state", update.state());
        } else {
            out.writeStringField("type", "create_ledger");
            out.writeStringField("ledger", ((LedgerCreation) operation).ledger());
        }
    }

    /** Only a post has legs, so that the committed legs of a log add up to the balances. */
    private void writeResolutionFields(HoldResolution resolution) throws IOException {
        out.writeStringField("type", getResolutionType(resolution.getResultingState()));
        writeLongField("hold", resolution.holdPosition());
        writeTransferFields(resolution.hold().transfer(), "held_legs");
        if (resolution.getResultingState() == HoldState.POSTED) {
            writeArrayField("legs", resolution.listPostedLegs(), JsonOutput::writeLeg);
        }
        writeHoldTerms(resolution.hold());
        if (resolution.getResultingState() != resolution.requestedState()) {
            out.writeStringField("requested_type", getResolutionType(resolution.requestedState()));
        }
        if (resolution.partialAmount() != 0) {
            writeLongField("amount", resolution.partialAmount());
        }
    }

    private static String getResolutionType(HoldState state) {
        return state == HoldState.POSTED ? "post_hold" : state == HoldState.VOIDED ? "void_hold" : "expire_hold";
    }

    private void writeHoldTerms(Hold hold) throws IOException {
        out.writeStringField("until", formatExpiry(hold.until()));
        writeOptionalField("resolver", hold.resolver());
    }

    void writeLeg(Leg leg) throws IOException {
        out.writeStartObject();
        writeKeyFields(leg.ledger(), leg.account());
        writeLongField("amount", leg.amount());
        out.writeEndObject();
    }

    private void writeTransferFields(Transfer transfer, String legsField) throws IOException {
        writeOptionalField("id", transfer.id());
        writeArrayField(legsField, transfer.legs(), JsonOutput::writeLeg);
        if (!transfer.conditions().isEmpty()) {
            writeArrayField("conditions", transfer.conditions(), JsonOutput::writeCondition);
        }
        writeOptionalField("reference", transfer.reference());
        writeOptionalField("data", transfer.data());
        if (transfer.override()) {
            out.writeBooleanField("override", true);
        }
        if (transfer.expiresAt() != null) {
            out.writeStringField("expires_at", formatExpiry(transfer.expiresAt()));
        }
    }

    /** Keeps the four-digit year of RFC 3339 for a time that rounding or its offset has moved out of that range. */
    static String formatExpiry(Instant time) {
        if (time.isBefore(MIN_TIME)) {
            return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.MAX));
        }
        // An expiry is rounded up to the microsecond, so this is the same value.
        Instant printed = time.isAfter(MAX_TIME) ? time.minusNanos(1) : time;
        return printed.isAfter(MAX_TIME)
                ? DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(printed.atOffset(ZoneOffset.MIN))
                : printed.toString();
    }

    private void writeCondition(Condition condition) throws IOException {
        out.writeStartObject();
        writeKeyFields(condition.ledger(), condition.account());
        if (condition.minBalance() != Long.MIN_VALUE) {
            writeLongField("min_balance", condition.minBalance());
        }
        if (condition.maxBalance() != Long.MAX_VALUE) {
            writeLongField("max_balance", condition.maxBalance());
        }
        out.writeEndObject();
    }
}
