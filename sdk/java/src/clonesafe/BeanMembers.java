package clonesafe;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the fields, getters and setters of a class, and resolves overloads, by Jackson's rules. */
final class BeanMembers {
    /** The instance fields, by name. A subclass's field hides its superclass's. */
    final Map<String, Field> fields = new TreeMap<>();

    /** The candidates for each property. More than one is a conflict. */
    final Map<String, List<Method>> getters = new TreeMap<>();

    final Map<String, List<Method>> setters = new TreeMap<>();

    /** The instance methods of any visibility, by signature. An override hides the method that it overrides. */
    private final Map<List<Object>, Method> methods = new LinkedHashMap<>();

    BeanMembers(Class<?> type) {
        for (Class<?> owner = type; owner != null && owner != Object.class; owner = owner.getSuperclass()) {
            addMethods(owner.getDeclaredMethods());
            for (Field field : owner.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    fields.putIfAbsent(field.getName(), field);
                }
            }
        }
        // This adds the methods of interfaces.
        addMethods(type.getMethods());
        Map<String, List<Method>> predicates = new TreeMap<>();
        for (Method method : methods.values()) {
            Class<?> result = method.getReturnType();
            if (method.getParameterCount() == 1) {
                addCandidate(setters, "set", method);
            } else if (method.getParameterCount() == 0
                    && result != void.class
                    && Modifier.isPublic(method.getModifiers())) {
                addCandidate(getters, "get", method);
                if (result == boolean.class || result == Boolean.class) {
                    addCandidate(predicates, "is", method);
                }
            }
        }
        predicates.forEach(getters::putIfAbsent);
        getters.replaceAll((name, candidates) -> resolveConflict(candidates));
        setters.replaceAll((name, candidates) -> resolveConflict(candidates));
    }

    private void addMethods(Method[] candidates) {
        for (Method method : candidates) {
            boolean isInstanceMethod = !Modifier.isStatic(method.getModifiers());
            if (isInstanceMethod && !method.isSynthetic() && method.getDeclaringClass() != Object.class) {
                methods.putIfAbsent(List.of(method.getName(), List.of(method.getParameterTypes())), method);
            }
        }
    }

    /** As in Lambda, all leading capitals become lowercase: {@code getURL} gives "url". */
    private static void addCandidate(Map<String, List<Method>> candidates, String prefix, Method method) {
        if (method.getName().startsWith(prefix) && !method.getName().equals(prefix)) {
            char[] name = method.getName().substring(prefix.length()).toCharArray();
            for (int index = 0; index < name.length && Character.isUpperCase(name[index]); index++) {
                name[index] = Character.toLowerCase(name[index]);
            }
            candidates.computeIfAbsent(new String(name), key -> new ArrayList<>()).add(method);
        }
    }

    /**
     * Returns the candidate that takes precedence over all others, or else those that conflict. Unlike in Jackson, a
     * public overload hides the others, which are the class's own conversions.
     */
    private static List<Method> resolveConflict(List<Method> overloads) {
        List<Method> publicOverloads =
                overloads.stream().filter(method -> Modifier.isPublic(method.getModifiers())).toList();
        List<Method> candidates = publicOverloads.isEmpty() ? overloads : publicOverloads;
        for (Method candidate : candidates) {
            if (candidates.stream().allMatch(other -> other == candidate || hasPrecedence(candidate, other))) {
                return List.of(candidate);
            }
        }
        return candidates;
    }

    private static boolean hasPrecedence(Method method, Method other) {
        boolean isInSubtype = other.getDeclaringClass().isAssignableFrom(method.getDeclaringClass());
        boolean isInSupertype = method.getDeclaringClass().isAssignableFrom(other.getDeclaringClass());
        return isInSubtype == isInSupertype ? rankParameter(method) > rankParameter(other) : isInSubtype;
    }

    private static int rankParameter(Method method) {
        Class<?> type = method.getParameterCount() == 0 ? Object.class : method.getParameterTypes()[0];
        return type.isPrimitive() ? 2 : type == String.class ? 1 : 0;
    }
}
