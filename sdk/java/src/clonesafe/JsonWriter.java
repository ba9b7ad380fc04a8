package clonesafe;

import java.lang.reflect.Array;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Encodes responses and ledger entries as JSON. */
final class JsonWriter {
    private final StringBuilder output = new StringBuilder(256);

    private JsonWriter() {}

    static byte[] encodeValue(Object value) {
        JsonWriter writer = new JsonWriter();
        writer.writeValue(value, 0);
        return writer.output.toString().getBytes(StandardCharsets.UTF_8);
    }

    private void writeValue(Object value, int depth) {
        if (depth > JsonParser.MAX_DEPTH) {
            throw new IllegalArgumentException("cannot encode a cycle, or over " + JsonParser.MAX_DEPTH + " levels");
        }
        if (value == null || value instanceof Boolean) {
            output.append(value);
        } else if (value instanceof Number number) {
            writeNumber(number);
        } else if (value instanceof CharSequence || JsonBinder.isTextType(value.getClass())) {
            writeString(value.toString());
        } else if (value instanceof Map<?, ?> members) {
            writeObject(members, depth);
        } else if (value instanceof Collection<?> elements) {
            writeArray(elements, depth);
        } else {
            writeValue(simplifyValue(value), depth);
        }
    }

    private static Object simplifyValue(Object value) {
        if (value instanceof Enum<?> constant) {
            return constant.name();
        } else if (value instanceof char[] characters) {
            return new String(characters);
        } else if (value instanceof Optional<?> optional) {
            return optional.orElse(null);
        } else if (value instanceof Date date) {
            return date.getTime();
        } else if (value instanceof byte[] bytes) {
            return Base64.getEncoder().encodeToString(bytes);
        } else if (value.getClass().isArray()) {
            List<Object> elements = new ArrayList<>();
            for (int index = 0; index < Array.getLength(value); index++) {
                elements.add(Array.get(value, index));
            }
            return elements;
        } else if (value instanceof Iterable) {
            // Jackson's ObjectNode, for example, iterates over its values and omits their names.
            throw new IllegalArgumentException(value.getClass().getName() + " has no JSON form; use a Map or a List");
        }
        return BeanClass.inspectClass(value.getClass()).readProperties(value);
    }

    private void writeNumber(Number number) {
        if ((number instanceof Double || number instanceof Float) && !Double.isFinite(number.doubleValue())) {
            throw new IllegalArgumentException("JSON has no number " + number);
        }
        output.append(number);
    }

    private void writeObject(Map<?, ?> members, int depth) {
        String separator = "";
        Set<String> keys = new HashSet<>();
        output.append('{');
        for (Map.Entry<?, ?> member : members.entrySet()) {
            String key = formatKey(member.getKey());
            if (!keys.add(key)) {
                throw new IllegalArgumentException("two keys of a map have the same text; use distinct Strings");
            }
            output.append(separator);
            writeString(key);
            output.append(':');
            writeValue(member.getValue(), depth + 1);
            separator = ",";
        }
        output.append('}');
    }

    private static String formatKey(Object key) {
        // Unlike a Date, its subclasses in java.sql have a standard text.
        if (key == null || key.getClass() == Date.class || key.getClass().isArray()) {
            String type = key == null ? "null" : key.getClass().getSimpleName();
            throw new IllegalArgumentException("a map key of type " + type + " has no JSON form; use a String");
        }
        return (key instanceof Enum<?> ? simplifyValue(key) : key).toString();
    }

    private void writeArray(Collection<?> elements, int depth) {
        String separator = "";
        output.append('[');
        for (Object element : elements) {
            output.append(separator);
            writeValue(element, depth + 1);
            separator = ",";
        }
        output.append(']');
    }

    private void writeString(String text) {
        output.append('"');
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '"' || character == '\\') {
                output.append('\\').append(character);
            } else if (character < ' ' || Character.isSurrogate(character)) {
                // UTF-8 cannot encode an unpaired surrogate.
                output.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                output.append(character);
            }
        }
        output.append('"');
    }
}
