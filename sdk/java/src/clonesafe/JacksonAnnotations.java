package clonesafe;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds Jackson's annotations. The SDK does not apply them, so it refuses those that change a value or a name. */
final class JacksonAnnotations {
    private static final String PACKAGE_PREFIX = "com.fasterxml.jackson.";
    private static final Set<String> NEUTRAL_NAMES =
            Set.of("JsonClassDescription", "JsonInclude", "JsonPropertyDescription", "JsonPropertyOrder");

    private JacksonAnnotations() {}

    /**
     * Returns an error message, or null if {@code type} has the same mapping without its annotations.
     * {@code propertyNames} has the property of each member that the SDK maps.
     */
    static String describeUnsupported(Class<?> type, Map<Member, String> propertyNames) {
        for (AnnotatedElement element : listElements(type)) {
            for (Annotation annotation : element.getDeclaredAnnotations()) {
                Class<?> annotationType = annotation.annotationType();
                if (annotationType.getName().startsWith(PACKAGE_PREFIX)
                        && !isNeutral(annotation, propertyNames.get(element))) {
                    return "the SDK does not apply @" + annotationType.getSimpleName() + " of " + element
                            + "; provide a CustomPojoSerializer, use streams, or convert the object to a Map";
                }
            }
        }
        return null;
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

    private static boolean isNeutral(Annotation annotation, String propertyName) {
        String name = annotation.annotationType().getSimpleName();
        if (name.equals("JsonProperty")) {
            return propertyName != null && hasDefaults(annotation, Map.of("value", propertyName, "required", true));
        }
        return NEUTRAL_NAMES.contains(name)
                || name.equals("JsonIgnoreProperties") && hasDefaults(annotation, Map.of("ignoreUnknown", true));
    }

    /** Returns whether each attribute has its default value, or the one in {@code permittedValues}. */
    private static boolean hasDefaults(Annotation annotation, Map<String, Object> permittedValues) {
        for (Method attribute : annotation.annotationType().getDeclaredMethods()) {
            try {
                Object value = attribute.invoke(annotation);
                if (!Objects.deepEquals(value, attribute.getDefaultValue())
                        && !value.equals(permittedValues.get(attribute.getName()))) {
                    return false;
                }
            } catch (ReflectiveOperationException error) {
                throw new IllegalArgumentException("cannot read " + attribute, error);
            }
        }
        return true;
    }
}
