package clonesafe;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The JSON properties of a class: its record components, fields, getters and setters, as Jackson maps them. */
final class BeanClass {
    private static final ClassValue<BeanClass> CACHE = new ClassValue<>() {
        @Override
        protected BeanClass computeValue(Class<?> type) {
            return new BeanClass(type);
        }
    };

    /** Each value is a field or a method. Reflection's order varies, so only a record's order is kept. */
    private final Map<String, AccessibleObject> readers;

    /** Each value is a field, a setter, or the getter of a collection or a map. */
    private final Map<String, AccessibleObject> writers = new TreeMap<>();

    private final Class<?> beanType;
    private final BeanMembers members;
    private final RecordComponent[] components;

    /** Whether an instance has data. Without a property, its mapping would lose all of it. */
    private final boolean hasState;

    private final JacksonAnnotations annotations;

    private volatile Constructor<?> constructor;

    private BeanClass(Class<?> type) {
        beanType = type;
        members = new BeanMembers(type);
        components = type.getRecordComponents();
        readers = type.isRecord() ? new LinkedHashMap<>() : new TreeMap<>();
        if (type.isRecord()) {
            for (RecordComponent component : components) {
                readers.put(component.getName(), component.getAccessor());
            }
        }
        members.getters.forEach((name, getters) -> readers.putIfAbsent(name, getters.get(0)));
        if (!type.isRecord()) {
            addWritableProperties();
        }
        hasState = type.isSynthetic()
                || members.fields.values().stream()
                        .anyMatch(field -> !field.isSynthetic() && !Modifier.isTransient(field.getModifiers()));
        Set<String> propertyNames = new HashSet<>();
        for (Map<String, AccessibleObject> accessors : List.of(readers, writers)) {
            accessors.values().forEach(AccessibleObject::trySetAccessible);
            propertyNames.addAll(accessors.keySet());
        }
        annotations = new JacksonAnnotations(type, propertyNames, readers.keySet());
    }

    /** Returns false for the JDK's classes, whose getters are not their data. */
    static boolean isBean(Class<?> type) {
        return !type.getName().startsWith("java.") && !type.isPrimitive() && !type.isArray() && !type.isEnum();
    }

    static BeanClass inspectClass(Class<?> type) {
        if (!isBean(type)) {
            throw new IllegalArgumentException(type.getName() + " has no JSON form");
        }
        return CACHE.get(type);
    }

    /** Inspects each bean class that a value of {@code type} can contain. No initializer runs. */
    static void inspectType(JsonType type, Set<Class<?>> visited) {
        for (JsonType argument : type.variables().values()) {
            inspectType(argument, visited);
        }
        if (type.elementType() != null) {
            inspectType(type.elementType(), visited);
        } else if (isBean(type.rawClass()) && visited.add(type.rawClass())) {
            for (AccessibleObject reader : CACHE.get(type.rawClass()).readers.values()) {
                Type property = reader instanceof Field field
                        ? field.getGenericType()
                        : ((Method) reader).getGenericReturnType();
                inspectType(type.resolveType(property), visited);
            }
        }
    }

    /** Returns the canonical constructor of a record, and otherwise the one without parameters. */
    static Constructor<?> findConstructor(Class<?> type) throws NoSuchMethodException {
        List<Class<?>> parameterTypes = new ArrayList<>();
        if (type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
                parameterTypes.add(component.getType());
            }
        }
        Constructor<?> found = type.getDeclaredConstructor(parameterTypes.toArray(new Class<?>[0]));
        found.setAccessible(true);
        return found;
    }

    /** A setter takes precedence over a field, which must be public or have a getter. */
    private void addWritableProperties() {
        members.setters.forEach((name, setters) -> writers.put(name, setters.get(0)));
        members.fields.forEach((name, field) -> {
            int modifiers = field.getModifiers();
            if (readers.containsKey(name) || Modifier.isPublic(modifiers) && !Modifier.isTransient(modifiers)) {
                readers.putIfAbsent(name, field);
                writers.putIfAbsent(name, field);
            }
        });
        members.getters.forEach((name, getters) -> {
            Class<?> result = getters.get(0).getReturnType();
            if (Collection.class.isAssignableFrom(result) || Map.class.isAssignableFrom(result)) {
                writers.putIfAbsent(name, getters.get(0));
            }
        });
    }

    private static void refuseConflict(String name, List<Method> candidates) {
        if (candidates != null && candidates.size() > 1) {
            throw new IllegalArgumentException("the property " + name + " is ambiguous; keep one of " + candidates);
        }
    }

    /** As in Lambda, a null property is omitted. */
    Map<String, Object> readProperties(Object bean) {
        if (hasState && readers.isEmpty()) {
            throw new IllegalArgumentException(
                    beanType.getName() + " has no JSON form, because it has no getter and no public field");
        }
        annotations.checkOutput();
        Map<String, Object> properties = new LinkedHashMap<>();
        for (Map.Entry<String, AccessibleObject> entry : readers.entrySet()) {
            AccessibleObject reader = entry.getValue();
            refuseConflict(entry.getKey(), members.getters.get(entry.getKey()));
            try {
                Object value = reader instanceof Field field ? field.get(bean) : ((Method) reader).invoke(bean);
                if (value != null) {
                    properties.put(entry.getKey(), value);
                }
            } catch (ReflectiveOperationException error) {
                throw new IllegalArgumentException("cannot read " + reader, error);
            }
        }
        return properties;
    }

    /** As in Lambda, a member without a property is ignored. */
    Object createInstance(Map<?, ?> values, JsonType type) throws ReflectiveOperationException {
        if (hasState && components == null && writers.isEmpty() && !values.isEmpty()) {
            throw new IllegalArgumentException(
                    beanType.getName() + " cannot be mapped from JSON, because it has no setter and no public field");
        }
        for (Object name : values.keySet()) {
            annotations.checkInputMember((String) name);
        }
        if (constructor == null) {
            constructor = findConstructor(type.rawClass());
        }
        Object[] arguments = new Object[constructor.getParameterCount()];
        for (int index = 0; index < arguments.length; index++) {
            String name = components[index].getName();
            JsonType componentType = type.resolveType(components[index].getGenericType());
            arguments[index] = JsonBinder.bindValue(values.get(name), componentType, name);
        }
        Object bean = constructor.newInstance(arguments);
        // Such a getter's result can depend on the other properties.
        Map<String, Method> containerGetters = new TreeMap<>();
        for (Map.Entry<?, ?> member : values.entrySet()) {
            String name = (String) member.getKey();
            AccessibleObject writer = writers.get(name);
            if (writer instanceof Field field) {
                JsonType fieldType = type.resolveType(field.getGenericType());
                field.set(bean, JsonBinder.bindValue(member.getValue(), fieldType, name));
            } else if (writer instanceof Method getter && getter.getParameterCount() == 0) {
                containerGetters.put(name, getter);
            } else if (writer instanceof Method setter) {
                refuseConflict(name, members.setters.get(name));
                JsonType parameterType = type.resolveType(setter.getGenericParameterTypes()[0]);
                setter.invoke(bean, JsonBinder.bindValue(member.getValue(), parameterType, name));
            }
        }
        for (Map.Entry<String, Method> entry : containerGetters.entrySet()) {
            String name = entry.getKey();
            JsonType containerType = type.resolveType(entry.getValue().getGenericReturnType());
            Object container = entry.getValue().invoke(bean);
            boolean isComputed = !isEmpty(container) && container != entry.getValue().invoke(bean);
            if (!isComputed) {
                addElements(container, JsonBinder.bindValue(values.get(name), containerType, name), name);
            }
        }
        return bean;
    }

    private static boolean isEmpty(Object container) {
        return container == null
                || (container instanceof Map<?, ?> entries ? entries.isEmpty() : ((Collection<?>) container).isEmpty());
    }

    @SuppressWarnings("unchecked")
    private void addElements(Object container, Object elements, String name) {
        if (isEmpty(elements)) {
            return;
        } else if (!isEmpty(container)) {
            if (container.equals(elements)
                    || Arrays.equals(JsonWriter.encodeValue(container), JsonWriter.encodeValue(elements))) {
                return;
            }
            throw new IllegalArgumentException(
                    beanType.getName() + " has no setter for " + name + ", and its getter returns other elements");
        }
        try {
            if (elements instanceof Map<?, ?> entries) {
                ((Map<Object, Object>) container).putAll(entries);
            } else {
                ((Collection<Object>) container).addAll((Collection<?>) elements);
            }
        } catch (NullPointerException | UnsupportedOperationException error) {
            throw new IllegalArgumentException(
                    beanType.getName() + " has no setter for " + name + ", and its getter's result cannot be modified");
        }
    }
}
