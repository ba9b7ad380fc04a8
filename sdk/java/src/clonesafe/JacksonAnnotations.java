package clonesafe;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Jackson's annotations of a class. As in Lambda, the SDK does not apply them, and a function may have them for its own
 * mapper. They are an error only where the SDK would drop a value that Jackson maps.
 */
final class JacksonAnnotations {
    private static final String PACKAGE_PREFIX = "com.fasterxml.jackson.";
    private static final Set<String> NAMING_ANNOTATIONS = Set.of("JsonAlias", "JsonProperty", "JsonSetter");
    private static final Set<String> WILDCARD_ANNOTATIONS = Set.of("JsonAnySetter", "JsonUnwrapped");
    private static final Set<String> EXPOSING_ANNOTATIONS =
            Set.of("JsonAnyGetter", "JsonGetter", "JsonProperty", "JsonUnwrapped");

    private final Collection<String> propertyNames;

    /** The error for each name that an annotation gives to a member of the input. */
    private final Map<String, String> inputErrors = new HashMap<>();

    /** The errors of the annotations that accept any name, and another spelling of a property's. Each can be null. */
    private String wildcardError;

    private String spellingError;

    /** Null unless an annotation exposes a value that is not among the SDK's properties. */
    private String outputError;

    /** {@code propertyNames} has those that the SDK maps in either direction, and {@code readerNames} its output. */
    JacksonAnnotations(Class<?> type, Collection<String> propertyNames, Collection<String> readerNames) {
        this.propertyNames = propertyNames;
        for (AnnotatedElement element : listElements(type)) {
            for (Annotation annotation : element.getDeclaredAnnotations()) {
                if (annotation.annotationType().getName().startsWith(PACKAGE_PREFIX)) {
                    addAnnotation(annotation, element, readerNames);
                }
            }
        }
    }

    /** Fails if Jackson would map the input's member {@code name}, which the SDK would ignore. */
    void checkInputMember(String name) {
        if (!propertyNames.contains(name)) {
            throwIfPresent(inputErrors.getOrDefault(name, wildcardError));
            if (spellingError != null && containsAnySpelling(propertyNames, name)) {
                throwIfPresent(spellingError);
            }
        }
    }

    void checkOutput() {
        throwIfPresent(outputError);
    }

    private void addAnnotation(Annotation annotation, AnnotatedElement element, Collection<String> readerNames) {
        String kind = annotation.annotationType().getSimpleName();
        String error = "the SDK does not apply @" + kind + " of " + element
                + ", and would lose a value; provide a CustomPojoSerializer, use streams, or use a Map";
        List<String> names = new ArrayList<>();
        if (readAttribute(annotation, "value") instanceof String name && !name.isEmpty()) {
            names.add(name);
        } else if (readAttribute(annotation, "value") instanceof String[] aliases) {
            names.addAll(List.of(aliases));
        } else if (element instanceof Member member) {
            names.add(member.getName());
        }
        if (NAMING_ANNOTATIONS.contains(kind)) {
            names.forEach(name -> inputErrors.put(name, error));
        } else if (WILDCARD_ANNOTATIONS.contains(kind)) {
            wildcardError = error;
        } else if (kind.equals("JsonNaming")) {
            spellingError = error;
        }
        boolean isReadable =
                element instanceof Field || element instanceof Method method && method.getParameterCount() == 0;
        if (isReadable
                && EXPOSING_ANNOTATIONS.contains(kind)
                && !Modifier.isStatic(((Member) element).getModifiers())
                && !String.valueOf(readAttribute(annotation, "access")).equals("WRITE_ONLY")) {
            String memberName = ((Member) element).getName();
            names.addAll(List.of(memberName, memberName.replaceFirst("^(get|is|m(?=[A-Z]))", "")));
            if (names.stream().noneMatch(name -> containsAnySpelling(readerNames, name))) {
                outputError = error;
            }
        }
    }

    private static boolean containsAnySpelling(Collection<String> names, String name) {
        String normalizedName = normalizeName(name);
        return names.stream().anyMatch(other -> normalizeName(other).equals(normalizedName));
    }

    private static String normalizeName(String name) {
        return name.replace("_", "").replace("-", "").replace(".", "").toLowerCase(Locale.ROOT);
    }

    private static void throwIfPresent(String error) {
        if (error != null) {
            throw new IllegalArgumentException(error);
        }
    }

    /** Returns null if {@code annotation} has no such attribute. */
    private static Object readAttribute(Annotation annotation, String name) {
        try {
            return annotation.annotationType().getMethod(name).invoke(annotation);
        } catch (NoSuchMethodException expected) {
            return null;
        } catch (ReflectiveOperationException error) {
            throw new IllegalArgumentException("cannot read " + name + " of " + annotation.annotationType(), error);
        }
    }

    private static List<AnnotatedElement> listElements(Class<?> type) {
        List<AnnotatedElement> elements = new ArrayList<>();
        if (type == null || type.getName().startsWith("java.")) {
            return elements;
        }
        elements.add(type);
        elements.addAll(List.of(type.getDeclaredFields()));
        for (Executable[] executables : List.of(type.getDeclaredMethods(), type.getDeclaredConstructors())) {
            for (Executable executable : executables) {
                if (!executable.isSynthetic()) {
                    elements.add(executable);
                    // The annotations of a record's parameters are on its fields too.
                    elements.addAll(type.isRecord() ? List.of() : List.of(executable.getParameters()));
                }
            }
        }
        elements.addAll(listElements(type.getSuperclass()));
        for (Class<?> implemented : type.getInterfaces()) {
            elements.addAll(listElements(implemented));
        }
        return elements;
    }
}
