package clonesafe;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;

/** The function's method, in one of the forms that AWS Lambda accepts. */
final class Handler {
    private final Object instance;
    private final Method method;
    private final Class<?>[] parameterTypes;

    /** The type of the last parameter if that is a context, and otherwise null. */
    private final Class<?> contextType;

    private final JsonType inputType;
    private final LambdaInterfaces.Serializer serializer;

    /**
     * Initializes and constructs the class in {@code name}, which is CLASS::METHOD, or CLASS for its
     * method {@code handleRequest}.
     */
    Handler(String name, boolean usesCustomSerializer) throws ReflectiveOperationException {
        String[] parts = name.split("::", 2);
        Class<?> type = Class.forName(parts[0]);
        method = findMethod(type, parts.length == 2 ? parts[1] : "handleRequest");
        method.setAccessible(true);
        instance = Modifier.isStatic(method.getModifiers()) ? null : BeanClass.findConstructor(type).newInstance();
        parameterTypes = method.getParameterTypes();
        contextType = takesContext(method) ? parameterTypes[parameterTypes.length - 1] : null;
        JsonType owner = JsonType.fromClass(type);
        inputType = owner.resolveType(parameterTypes.length == 0 ? Object.class : method.getGenericParameterTypes()[0]);
        serializer = usesCustomSerializer ? LambdaInterfaces.findSerializer() : null;
        if (serializer == null) {
            // Otherwise each worker would load and inspect these classes.
            BeanClass.inspectType(inputType, new HashSet<>());
            BeanClass.inspectType(owner.resolveType(method.getGenericReturnType()), new HashSet<>());
        }
    }

    /** As in Lambda, the overload with the most parameters wins, and then the one with a context. */
    private static Method findMethod(Class<?> type, String name) throws NoSuchMethodException {
        return Arrays.stream(type.getMethods())
                .filter(candidate -> candidate.getName().equals(name) && hasValidParameters(candidate))
                .max(Comparator.comparingInt(Method::getParameterCount)
                        .thenComparing(Handler::takesContext)
                        .thenComparing(candidate -> !candidate.isBridge()))
                .orElseThrow(() -> new NoSuchMethodException(type.getName() + " has no public method " + name
                        + " with the parameters (input, OutputStream, Context), of which each is optional"));
    }

    private static boolean hasValidParameters(Method method) {
        int count = method.getParameterCount() - (takesContext(method) ? 1 : 0);
        return count <= 1 || count == 2 && method.getParameterTypes()[1] == OutputStream.class;
    }

    private static boolean takesContext(Method method) {
        int count = method.getParameterCount();
        Class<?> lastType = count == 0 ? void.class : method.getParameterTypes()[count - 1];
        return lastType == Context.class || lastType.getName().equals(LambdaInterfaces.CONTEXT_NAME);
    }

    Object adaptContext(Context context) throws NoSuchMethodException {
        boolean isLambdaContext = contextType != null && contextType != Context.class;
        return isLambdaContext ? LambdaInterfaces.createContext(contextType, context) : context;
    }

    /** Returns the body of the response. */
    byte[] invokeMethod(byte[] payload, Context context) throws ReflectiveOperationException {
        Object[] arguments = new Object[parameterTypes.length];
        ByteArrayOutputStream output = null;
        for (int index = 0; index < arguments.length; index++) {
            if (parameterTypes[index] == contextType) {
                arguments[index] = adaptContext(context);
            } else if (parameterTypes[index] == OutputStream.class) {
                output = new ByteArrayOutputStream();
                arguments[index] = output;
            } else {
                arguments[index] = decodeInput(payload);
            }
        }
        Object result = method.invoke(instance, arguments);
        if (output != null) {
            return output.toByteArray();
        }
        return serializer == null
                ? JsonWriter.encodeValue(result)
                : serializer.encodeValue(result, method.getGenericReturnType());
    }

    private Object decodeInput(byte[] payload) throws ReflectiveOperationException {
        if (inputType.rawClass() == InputStream.class) {
            return new ByteArrayInputStream(payload);
        }
        if (serializer == null) {
            return JsonBinder.bindValue(JsonParser.parseDocument(payload), inputType, "the payload");
        }
        Type declared = method.getGenericParameterTypes()[0];
        return serializer.decodeValue(payload, declared instanceof TypeVariable ? inputType.rawClass() : declared);
    }
}
