package com.hexmoor.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Strict reading of one JSON document. Each read method starts on a value's first token and ends on its last. A wrong
 * value throws {@link FieldException}, after which reading can continue; wrong syntax ends the document.
 */
final class JsonInput {
    static final int MAX_NESTING_DEPTH = 16;

    private static final int MAX_STRING_LENGTH = 1 << 20;

    /**
     * A String can take twice its bytes in the body, so the strings that a request retains must fit the fixed part of its
     * reservation. Both limits exceed every valid value, so that the usual mistakes get their specific errors later.
     */
    private static final int MAX_TEXT_LENGTH = 16 << 10;

    private static final int MAX_LEDGER_CODE_LENGTH = 64;

    /** The factory keeps up to 6,000 field names from earlier documents, known or not, outside every budget. */
    private static final int MAX_NAME_LENGTH = 64;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNameLength(MAX_NAME_LENGTH)
                    .maxStringLength(MAX_STRING_LENGTH)
                    .build())
            .build();

    private final JsonParser parser;

    /** Reads one value. */
    interface ValueReader<T> {
        T read(JsonInput in) throws IOException;
    }

    /** Reads the value of a known field. */
    interface FieldReader {
        void readField(String name, JsonInput in) throws IOException;
    }

    /** The field names of an object; the first requiredCount are required. */
    record Schema(int requiredCount, List<String> names) {
        Schema(int requiredCount, String... names) {
            this(requiredCount, List.of(names));
        }
    }

    /** A wrong value in well-formed JSON. */
    static final class FieldException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final String path;
        private final String problem;

        private FieldException(String path, String problem) {
            super(null, null, false, false);
            this.path = path;
            this.problem = problem;
        }

        FieldException(String problem) {
            this("", problem);
        }

        private FieldException prefixPath(String segment) {
            return new FieldException(segment + (path.isEmpty() || path.startsWith("[") ? "" : ".") + path, problem);
        }

        @Override
        public String getMessage() {
            return path.isEmpty() ? problem : path + ": " + problem;
        }
    }

    private JsonInput(JsonParser parser) {
        this.parser = parser;
    }

    /** Reads a whole document, and reports any failure as a {@link HexmoorException} with invalid_request. */
    static <T> T readDocument(byte[] bytes, int offset, int length, ValueReader<T> reader) {
        try (JsonParser parser = FACTORY.createParser(bytes, offset, length)) {
            if (parser.nextToken() == null) {
                throw new FieldException("expected a JSON object, but the input is empty");
            }
            T value = reader.read(new JsonInput(parser));
            if (parser.nextToken() != null) {
                throw new FieldException("unexpected content after the JSON object");
            }
            return value;
        } catch (FieldException e) {
            throw new HexmoorException(ResultCode.INVALID_REQUEST, e.getMessage());
        } catch (IOException e) {
            throw new HexmoorException(ResultCode.INVALID_REQUEST, describeSyntaxError(e));
        }
    }

    private static String describeSyntaxError(IOException error) {
        if (error instanceof JsonEOFException) {
            return "malformed JSON: unexpected end of input";
        }
        if (!(error instanceof JsonProcessingException syntaxError)) {
            return "malformed JSON: " + error.getMessage();
        }
        if (error instanceof StreamConstraintsException) {
            return "JSON exceeds a limit: " + syntaxError.getOriginalMessage().replaceFirst(", from `.*`", "");
        }
        JsonLocation location = syntaxError.getLocation();
        String problem = syntaxError
                .getOriginalMessage()
                .replaceFirst(
                        "(?s)( \\(for \\w+ starting at|: enable `| \\(not recognized as one| \\(consider enabling).*",
                        "");
        return location == null
                ? "malformed JSON: " + problem
                : "malformed JSON at line " + location.getLineNr() + ", column " + location.getColumnNr() + ": "
                        + problem;
    }

    /**
     * Reads an object; a null value counts as absent. After a wrong field it reads the others before it throws, so
     * that a refusal can carry the id wherever the id stands.
     */
    void readObject(Schema schema, FieldReader reader) throws IOException {
        expectToken(JsonToken.START_OBJECT, "an object");
        int depth = parser.getParsingContext().getNestingDepth();
        int seenFields = 0;
        int presentFields = 0;
        FieldException firstError = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = schema.names().indexOf(name);
            boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
            FieldException error = null;
            if (index >= 0 && (seenFields & 1 << index) == 0) {
                seenFields |= 1 << index;
                presentFields |= isNull ? 0 : 1 << index;
                error = isNull ? null : tryReadField(name, reader);
            } else if (firstError == null) {
                error = new FieldException((index < 0 ? "unknown field " : "repeated field ") + Texts.quote(name));
            }
            firstError = firstError == null ? error : firstError;
            skipToDepth(depth);
        }
        if (firstError != null) {
            throw firstError;
        }
        int firstAbsent = Integer.numberOfTrailingZeros(~presentFields);
        if (firstAbsent < schema.requiredCount()) {
            throw new FieldException(
                    "missing field " + Texts.quote(schema.names().get(firstAbsent)));
        }
    }

    private @Nullable FieldException tryReadField(String name, FieldReader reader) throws IOException {
        try {
            reader.readField(name, this);
            return null;
        } catch (FieldException e) {
            return e.prefixPath(name);
        }
    }

    <T> List<T> readArray(int maxCount, ValueReader<T> reader) throws IOException {
        expectToken(JsonToken.START_ARRAY, "an array");
        List<T> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (elements.size() == maxCount) {
                throw new FieldException("has more than " + maxCount + " elements");
            }
            try {
                elements.add(reader.read(this));
            } catch (FieldException e) {
                throw e.prefixPath("[" + elements.size() + "]");
            }
        }
        return elements;
    }

    /** Skips the current value if it is an array or an object that has only been opened. */
    void skipValue() throws IOException {
        parser.skipChildren();
    }

    String readString() throws IOException {
        return readBoundedString(MAX_TEXT_LENGTH);
    }

    String readLedgerCode() throws IOException {
        return readBoundedString(MAX_LEDGER_CODE_LENGTH);
    }

    private String readBoundedString(int maxLength) throws IOException {
        expectToken(JsonToken.VALUE_STRING, "a string");
        if (parser.getTextLength() > maxLength) {
            throw new FieldException("has more than " + maxLength + " characters");
        }
        return parser.getText();
    }

    boolean readBoolean() throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw new FieldException("expected true or false, but found " + describeValue());
        }
        return parser.getBooleanValue();
    }

    /** Reads a string through a function that throws IllegalArgumentException for a wrong one. */
    <T> T readParsedString(Function<String, T> parse) throws IOException {
        try {
            return parse.apply(readString());
        } catch (IllegalArgumentException e) {
            throw new FieldException(String.valueOf(e.getMessage()));
        }
    }

    /** Reads a 64-bit integer, written as a number or a decimal string. */
    long readLong() throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_NUMBER_INT && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return parser.getLongValue();
        }
        String text = parser.getText();
        if (!isInteger(text)) {
            throw new FieldException("expected an integer with no fraction or exponent, but found " + describeValue());
        }
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new FieldException(Texts.quote(text) + " is outside the signed 64-bit range");
        }
    }

    /** Long.parseLong also accepts a plus sign and non-ASCII digits, and a regular expression is slow here. */
    private static boolean isInteger(String text) {
        int start = text.startsWith("-") ? 1 : 0;
        for (int index = start; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return text.length() > start;
    }

    long readNonNegativeLong() throws IOException {
        long value = readLong();
        if (value < 0) {
            throw new FieldException(value + " is negative");
        }
        return value;
    }

    TransferId readId() throws IOException {
        try {
            return TransferId.parse(parser.getText());
        } catch (IllegalArgumentException e) {
            throw new FieldException("expected a UUID or an integer from 0 to 2^128-1, but found " + describeValue());
        }
    }

    Instant readTime() throws IOException {
        try {
            return OffsetDateTime.parse(readString().replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException e) {
            throw new FieldException(
                    "expected an RFC 3339 time such as 2030-01-31T12:00:00Z, but found " + describeValue());
        }
    }

    private void skipToDepth(int depth) throws IOException {
        while (parser.getParsingContext().getNestingDepth() > depth) {
            parser.nextToken();
        }
    }

    private void expectToken(JsonToken expected, String description) throws IOException {
        if (parser.currentToken() != expected) {
            throw new FieldException("expected " + description + ", but found " + describeValue());
        }
    }

    private String describeValue() throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            default -> Texts.quote(parser.getText());
        };
    }
}
