package clonesafe;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The JSON properties of a class: its record components, or its public fields, getters and setters. */
final class BeanClass {
    private static final ClassValue<BeanClass> CACHE = new ClassValue<>() {
        @Override
        protected BeanClass computeValue(Class<?> type) {
            return new BeanClass(type);
        }
    };

    /** Each value is a field or a method. Reflection's order varies, so only a record's order is kept. */
    private final Map<String, AccessibleObject> readers;

    private final Map<String, AccessibleObject> writers = new TreeMap<>();
    private final RecordComponent[] components;
    private volatile Constructor<?> constructor;

    private BeanClass(Class<?> type) {
        components = type.getRecordComponents();
        readers = type.isRecord() ? new LinkedHashMap<>() : new TreeMap<>();
        if (type.isRecord()) {
            for (RecordComponent component : components) {
                readers.put(component.getName(), component.getAccessor());
            }
        } else {
            addMethods(type);
            addFields(type);
        }
        for (Map<String, AccessibleObject> members : List.of(readers, writers)) {
            for (AccessibleObject member : members.values()) {
                member.trySetAccessible();
            }
        }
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

    private void addMethods(Class<?> type) {
        for (Method method : type.getMethods()) {
            if (Modifier.isStatic(method.getModifiers()) || method.getDeclaringClass() == Object.class) {
                continue;
            }
            Class<?> result = method.getReturnType();
            if (method.getParameterCount() == 1) {
                addMethod(writers, "set", method);
            } else if (method.getParameterCount() == 0 && result != void.class) {
                addMethod(readers, "get", method);
                if (result == boolean.class || result == Boolean.class) {
                    addMethod(readers, "is", method);
                }
            }
        }
    }

    /** As in Lambda, all leading capitals become lowercase: {@code getURL} gives "url". */
    private static void addMethod(Map<String, AccessibleObject> members, String prefix, Method method) {
        if (method.getName().startsWith(prefix) && !method.getName().equals(prefix)) {
            char[] name = method.getName().substring(prefix.length()).toCharArray();
            for (int index = 0; index < name.length && Character.isUpperCase(name[index]); index++) {
                name[index] = Character.toLowerCase(name[index]);
            }
            if (!method.isBridge() || !members.containsKey(new String(name))) {
                members.put(new String(name), method);
            }
        }
    }

    /** A private field is written if it has a getter and no setter. */
    private void addFields(Class<?> type) {
        for (Field field : type.getDeclaredFields()) {
            boolean isVisible = Modifier.isPublic(field.getModifiers()) || readers.containsKey(field.getName());
            if (isVisible && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
                readers.putIfAbsent(field.getName(), field);
                writers.putIfAbsent(field.getName(), field);
            }
        }
        if (type.getSuperclass() != null) {
            addFields(type.getSuperclass());
        }
    }

    /** As in Lambda, a null property is omitted. */
    Map<String, Object> readProperties(Object bean) {
        Map<String, Object> properties = new LinkedHashMap<>();
        for (Map.Entry<String, AccessibleObject> entry : readers.entrySet()) {
            AccessibleObject reader = entry.getValue();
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
    Object createInstance(Map<?, ?> members, JsonType type) throws ReflectiveOperationException {
        if (constructor == null) {
            constructor = findConstructor(type.rawClass());
        }
        Object[] arguments = new Object[constructor.getParameterCount()];
        for (int index = 0; index < arguments.length; index++) {
            String name = components[index].getName();
            JsonType componentType = type.resolveType(components[index].getGenericType());
            arguments[index] = JsonBinder.bindValue(members.get(name), componentType, name);
        }
        Object bean = constructor.newInstance(arguments);
        for (Map.Entry<?, ?> member : members.entrySet()) {
            String name = (String) member.getKey();
            AccessibleObject writer = writers.get(name);
            if (writer instanceof Field field) {
                JsonType fieldType = type.resolveType(field.getGenericType());
                field.set(bean, JsonBinder.bindValue(member.getValue(), fieldType, name));
            } else if (writer instanceof Method setter) {
                JsonType parameterType = type.resolveType(setter.getGenericParameterTypes()[0]);
                setter.invoke(bean, JsonBinder.bindValue(member.getValue(), parameterType, name));
            }
        }
        return bean;
    }
}
