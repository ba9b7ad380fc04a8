package clonesafe;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ServiceLoader;

/** Implements and calls the interfaces of the function's own copy of {@code aws-lambda-java-core}. */
final class LambdaInterfaces {
    static final String CONTEXT_NAME = "com.amazonaws.services.lambda.runtime.Context";

    private static final String SERIALIZER_NAME = "com.amazonaws.services.lambda.runtime.CustomPojoSerializer";

    private static Object logger;

    /** A provider of the service {@code CustomPojoSerializer}, which replaces the SDK's JSON mapping. */
    record Serializer(Object provider, Method fromJson, Method toJson) {
        Object decodeValue(byte[] payload, Type type) throws ReflectiveOperationException {
            return fromJson.invoke(provider, new ByteArrayInputStream(payload), type);
        }

        byte[] encodeValue(Object value, Type type) throws ReflectiveOperationException {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            toJson.invoke(provider, value, output, type);
            return output.toByteArray();
        }
    }

    private LambdaInterfaces() {}

    /** Returns null if the function provides none. */
    static Serializer findSerializer() throws NoSuchMethodException {
        Class<?> service;
        try {
            service = Class.forName(SERIALIZER_NAME);
        } catch (ClassNotFoundException error) {
            return null;
        }
        Object provider = ServiceLoader.load(service).findFirst().orElse(null);
        Method fromJson = service.getMethod("fromJson", InputStream.class, Type.class);
        Method toJson = service.getMethod("toJson", Object.class, OutputStream.class, Type.class);
        return provider == null ? null : new Serializer(provider, fromJson, toJson);
    }

    static Object createContext(Class<?> contextType, Context context) throws NoSuchMethodException {
        if (logger == null) {
            logger = createProxy(contextType.getMethod("getLogger").getReturnType(), LambdaInterfaces::writeLog);
        }
        return createProxy(contextType, (proxy, method, arguments) -> getProperty(context, method.getName()));
    }

    private static Object getProperty(Context context, String methodName) {
        return switch (methodName) {
            case "getAwsRequestId" -> context.getAwsRequestId();
            case "getFunctionName" -> context.getFunctionName();
            case "getFunctionVersion" -> context.getFunctionVersion();
            case "getInvokedFunctionArn" -> context.getInvokedFunctionArn();
            case "getLogger" -> logger;
            case "getMemoryLimitInMB" -> context.getMemoryLimitInMB();
            case "getRemainingTimeInMillis" -> context.getRemainingTimeInMillis();
            default -> null;
        };
    }

    /** Each overload of {@code LambdaLogger.log} takes the message first. */
    private static Object writeLog(Object proxy, Method method, Object[] arguments) {
        Object message = arguments[0];
        String text = message instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : "" + message;
        System.out.println(text.stripTrailing());
        return null;
    }

    private static Object createProxy(Class<?> type, InvocationHandler handler) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
            return switch (method.getName()) {
                case "equals" -> proxy == arguments[0];
                case "hashCode" -> System.identityHashCode(proxy);
                case "toString" -> type.getName();
                default -> handler.invoke(proxy, method, arguments);
            };
        });
    }
}
