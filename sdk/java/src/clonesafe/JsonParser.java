package clonesafe;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parses JSON into maps, lists, strings, booleans, {@code BigDecimal} and null. The JDK has no parser.
 * No error quotes the document.
 */
final class JsonParser {
    static final int MAX_DEPTH = 500;

    /** The conversion of a number takes quadratic time. */
    static final int MAX_NUMBER_LENGTH = 1000;

    private final String text;
    private int index;

    private JsonParser(String text) {
        this.text = text;
    }

    /** An empty {@code document} is an empty object. */
    static Object parseDocument(byte[] document) {
        JsonParser parser = new JsonParser(document.length == 0 ? "{}" : decodeText(document));
        parser.acceptCharacter('\ufeff');
        Object value = parser.parseValue(0);
        parser.skipWhitespace();
        if (parser.index < parser.text.length()) {
            throw parser.createError("the end of the document");
        }
        return value;
    }

    /** The constructor of {@code String} would replace invalid bytes with U+FFFD. */
    private static String decodeText(byte[] document) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(document)).toString();
        } catch (CharacterCodingException error) {
            throw new IllegalArgumentException("invalid JSON: the document is not UTF-8");
        }
    }

    private Object parseValue(int depth) {
        if (depth > MAX_DEPTH) {
            throw createError("at most " + MAX_DEPTH + " levels of nesting");
        }
        if (acceptToken("\"")) {
            return parseString();
        } else if (acceptToken("{")) {
            return parseObject(depth);
        } else if (acceptToken("[")) {
            return parseArray(depth);
        } else if (acceptToken("true")) {
            return true;
        } else if (acceptToken("false")) {
            return false;
        }
        return acceptToken("null") ? null : parseNumber();
    }

    private Map<String, Object> parseObject(int depth) {
        Map<String, Object> members = new LinkedHashMap<>();
        if (!acceptToken("}")) {
            do {
                expectToken("\"");
                String name = parseString();
                expectToken(":");
                members.put(name, parseValue(depth + 1));
            } while (acceptToken(","));
            expectToken("}");
        }
        return members;
    }

    private List<Object> parseArray(int depth) {
        List<Object> elements = new ArrayList<>();
        if (!acceptToken("]")) {
            do {
                elements.add(parseValue(depth + 1));
            } while (acceptToken(","));
            expectToken("]");
        }
        return elements;
    }

    private String parseString() {
        StringBuilder result = new StringBuilder();
        for (char character = readCharacter(); character != '"'; character = readCharacter()) {
            result.append(character == '\\' ? parseEscape() : character);
        }
        return result.toString();
    }

    private char parseEscape() {
        if (acceptCharacter('u')) {
            int codeUnit = 0;
            for (int count = 0; count < 4; count++) {
                char digit = readCharacter();
                if (!HexFormat.isHexDigit(digit)) {
                    throw createError("a hexadecimal digit");
                }
                codeUnit = codeUnit * 16 + HexFormat.fromHexDigit(digit);
            }
            return (char) codeUnit;
        }
        int escapeIndex = "\"\\/bfnrt".indexOf(readCharacter());
        if (escapeIndex < 0) {
            throw createError("an escape sequence");
        }
        return "\"\\/\b\f\n\r\t".charAt(escapeIndex);
    }

    private char readCharacter() {
        if (index == text.length() || text.charAt(index) < ' ') {
            throw createError("the rest of a string");
        }
        return text.charAt(index++);
    }

    private BigDecimal parseNumber() {
        int start = index;
        acceptCharacter('-');
        if (!acceptCharacter('0')) {
            expectDigits("a value");
        }
        if (acceptCharacter('.')) {
            expectDigits("a fraction");
        }
        if (acceptCharacter('e') || acceptCharacter('E')) {
            if (!acceptCharacter('+')) {
                acceptCharacter('-');
            }
            expectDigits("an exponent");
        }
        if (index - start > MAX_NUMBER_LENGTH) {
            throw createError("a number of at most " + MAX_NUMBER_LENGTH + " characters");
        }
        try {
            return new JsonNumber(text.substring(start, index));
        } catch (NumberFormatException error) {
            throw createError("a 32-bit exponent");
        }
    }

    private void expectDigits(String description) {
        int start = index;
        while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
            index++;
        }
        if (index == start) {
            throw createError(description);
        }
    }

    private void skipWhitespace() {
        while (index < text.length() && " \t\r\n".indexOf(text.charAt(index)) >= 0) {
            index++;
        }
    }

    private boolean acceptCharacter(char character) {
        boolean isNext = index < text.length() && text.charAt(index) == character;
        index += isNext ? 1 : 0;
        return isNext;
    }

    private boolean acceptToken(String token) {
        skipWhitespace();
        boolean isNext = text.startsWith(token, index);
        index += isNext ? token.length() : 0;
        return isNext;
    }

    private void expectToken(String token) {
        if (!acceptToken(token)) {
            throw createError(token);
        }
    }

    private IllegalArgumentException createError(String expected) {
        return new IllegalArgumentException("invalid JSON at character " + index + ": expected " + expected);
    }
}
