package org.crac;

import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Optional;

/**
 * Stands for the library, which Debian lacks. Like it, this class registers nothing unless the
 * implementation is complete, and holds a resource weakly.
 */
public final class Core {
    public interface Resource {
        void runHook(String methodName);
    }

    private static final class Forwarder extends WeakReference<Resource> implements InvocationHandler {
        Forwarder(Resource resource) {
            super(resource);
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) {
            Optional.ofNullable(get()).ifPresent(resource -> resource.runHook(method.getName()));
            return null;
        }
    }

    private Core() {}

    public static void registerResource(Resource resource) throws ReflectiveOperationException {
        findClass("CheckpointException");
        findClass("RestoreException");
        findClass("Core").getMethod("checkpointRestore");
        Object context = findClass("Core").getMethod("getGlobalContext").invoke(null);
        Class<?>[] interfaces = {findClass("Resource")};
        Object proxy = Proxy.newProxyInstance(Core.class.getClassLoader(), interfaces, new Forwarder(resource));
        findClass("Context").getMethod("register", interfaces).invoke(context, proxy);
    }

    private static Class<?> findClass(String name) throws ClassNotFoundException {
        return Class.forName(System.getProperty("org.crac.Core.Compat") + "." + name);
    }
}
