package clonesafe;

import java.lang.reflect.Array;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Currency;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;

/** Converts the result of {@link JsonParser} to a handler's parameter type. No error quotes a value. */
final class JsonBinder {
    private static final Type ELEMENT_VARIABLE = Iterable.class.getTypeParameters()[0];
    private static final Type KEY_VARIABLE = Map.class.getTypeParameters()[0];
    private static final Type VALUE_VARIABLE = Map.class.getTypeParameters()[1];

    /** The types whose JSON form is the result of {@code toString}, each with its parser. */
    private static final Map<Class<?>, Function<String, Object>> TEXT_TYPES = Map.ofEntries(
            Map.entry(String.class, text -> text),
            Map.entry(Character.class, JsonBinder::parseCharacter),
            Map.entry(char.class, JsonBinder::parseCharacter),
            Map.entry(Currency.class, Currency::getInstance),
            Map.entry(Duration.class, Duration::parse),
            Map.entry(Instant.class, Instant::parse),
            Map.entry(LocalDate.class, LocalDate::parse),
            Map.entry(LocalDateTime.class, LocalDateTime::parse),
            Map.entry(OffsetDateTime.class, OffsetDateTime::parse),
            Map.entry(ZonedDateTime.class, ZonedDateTime::parse),
            Map.entry(URI.class, URI::create),
            Map.entry(UUID.class, UUID::fromString));

    private JsonBinder() {}

    static boolean isTextType(Class<?> type) {
        return TEXT_TYPES.containsKey(type);
    }

    /** {@code name} identifies {@code value} in an error. */
    static Object bindValue(Object value, JsonType type, String name) throws ReflectiveOperationException {
        Class<?> target = type.rawClass();
        if (value == null || target == Void.class) {
            return target.isPrimitive() ? Array.get(Array.newInstance(target, 1), 0) : null;
        } else if (value instanceof Map<?, ?> members) {
            return bindObject(members, type, name);
        } else if (value instanceof List<?> elements) {
            return bindArray(elements, type, name);
        }
        try {
            return bindScalar(value, target);
        } catch (RuntimeException error) {
            // The message of error may quote the value.
            throw createError(name, target);
        }
    }

    private static Object bindObject(Map<?, ?> members, JsonType type, String name)
            throws ReflectiveOperationException {
        Class<?> target = type.rawClass();
        if (target != Object.class && !Map.class.isAssignableFrom(target)) {
            if (!BeanClass.isBean(target)) {
                throw createError(name, target);
            }
            return BeanClass.inspectClass(target).createInstance(members, type);
        }
        Map<Object, Object> map = createContainer(target, List.of(new LinkedHashMap<>(), new TreeMap<>()));
        JsonType keyType = type.resolveType(KEY_VARIABLE);
        JsonType valueType = type.resolveType(VALUE_VARIABLE);
        for (Map.Entry<?, ?> member : members.entrySet()) {
            Object key = bindValue(member.getKey(), keyType, name);
            map.put(key, bindValue(member.getValue(), valueType, name));
        }
        return map;
    }

    private static Object bindArray(List<?> elements, JsonType type, String name) throws ReflectiveOperationException {
        Class<?> target = type.rawClass();
        if (target.isArray()) {
            Object array = Array.newInstance(target.getComponentType(), elements.size());
            for (int index = 0; index < elements.size(); index++) {
                Array.set(array, index, bindValue(elements.get(index), type.elementType(), name));
            }
            return array;
        }
        if (!target.isAssignableFrom(ArrayList.class) && !Collection.class.isAssignableFrom(target)) {
            throw createError(name, target);
        }
        Collection<Object> collection = createContainer(
                target, List.of(new ArrayList<>(), new LinkedHashSet<>(), new TreeSet<>(), new LinkedList<>()));
        JsonType elementType = type.resolveType(ELEMENT_VARIABLE);
        for (Object element : elements) {
            collection.add(bindValue(element, elementType, name));
        }
        return collection;
    }

    /** Returns the first of {@code defaults} that is a {@code target}, or else a new {@code target}. */
    @SuppressWarnings("unchecked")
    private static <T> T createContainer(Class<?> target, List<T> defaults) throws ReflectiveOperationException {
        for (T container : defaults) {
            if (target.isInstance(container)) {
                return container;
            }
        }
        return (T) BeanClass.findConstructor(target).newInstance();
    }

    /** As in Lambda, a string may hold a number or a boolean, and the reverse. */
    private static Object bindScalar(Object value, Class<?> target) {
        if (target.isInstance(value) && target != BigDecimal.class) {
            return value instanceof JsonNumber number ? number.narrowValue() : value;
        }
        String text = value instanceof JsonNumber number ? number.text : value.toString();
        if (isTextType(target)) {
            return TEXT_TYPES.get(target).apply(text);
        } else if (target == byte[].class) {
            return Base64.getDecoder().decode((String) value);
        } else if (target == char[].class) {
            return text.toCharArray();
        } else if (target == boolean.class || target == Boolean.class) {
            return Objects.requireNonNull(Map.of("true", true, "false", false).get(text));
        } else if (target.isEnum()) {
            for (Object constant : target.getEnumConstants()) {
                if (((Enum<?>) constant).name().equals(text)) {
                    return constant;
                }
            }
        } else if (text.length() <= JsonParser.MAX_NUMBER_LENGTH) {
            return convertNumber(new BigDecimal(text), target);
        }
        throw new IllegalArgumentException();
    }

    /** An integer type takes no fraction, so that an amount is never truncated. */
    private static Object convertNumber(BigDecimal number, Class<?> target) {
        return switch (target.getName()) {
            case "byte", "java.lang.Byte" -> number.byteValueExact();
            case "short", "java.lang.Short" -> number.shortValueExact();
            case "int", "java.lang.Integer" -> number.intValueExact();
            case "long", "java.lang.Long" -> number.longValueExact();
            case "float", "java.lang.Float" -> number.floatValue();
            case "double", "java.lang.Double" -> number.doubleValue();
            case "java.math.BigDecimal" -> number;
            // Unlike toBigIntegerExact, this refuses an exponent, which could be huge.
            case "java.math.BigInteger" -> new BigInteger(number.toString());
            case "java.util.Date" -> new Date(number.longValueExact());
            default -> throw new IllegalArgumentException();
        };
    }

    private static Object parseCharacter(String text) {
        if (text.length() != 1) {
            throw new IllegalArgumentException();
        }
        return text.charAt(0);
    }

    private static IllegalArgumentException createError(String name, Class<?> target) {
        return new IllegalArgumentException(name + " has a value that is not a valid " + target.getSimpleName());
    }
}
