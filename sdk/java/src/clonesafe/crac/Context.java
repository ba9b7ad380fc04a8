package clonesafe.crac;

import clonesafe.Clonesafe;
import java.lang.ref.Reference;
import java.lang.reflect.Proxy;
import java.util.Objects;

/** Turns each resource of {@code org.crac} into two hooks. */
public final class Context {
    /** The function's resources. {@code org.crac} holds them weakly, and skips one that was collected. */
    private static final class Registration {
        private final Resource proxy;
        private final Object resource;

        /** As in CRaC, a resource that a worker registers gets no call. Its constructor may still be running. */
        private boolean isInImage;

        Registration(Resource proxy, Object resource) {
            this.proxy = proxy;
            this.resource = resource;
        }

        void runBeforeCheckpoint() throws Exception {
            isInImage = true;
            proxy.beforeCheckpoint(Core.getGlobalContext());
        }

        void runAfterRestore() throws Exception {
            if (isInImage) {
                proxy.afterRestore(Core.getGlobalContext());
            }
            Reference.reachabilityFence(resource);
        }
    }

    public void register(Resource proxy) {
        Object resource = proxy;
        if (Proxy.isProxyClass(proxy.getClass()) && Proxy.getInvocationHandler(proxy) instanceof Reference<?> weak) {
            resource = Objects.requireNonNullElse(weak.get(), proxy);
        }
        Registration registration = new Registration(proxy, resource);
        Clonesafe.registerBeforeCheckpoint(registration::runBeforeCheckpoint);
        Clonesafe.registerAfterRestore(resource.getClass().getName() + ".afterRestore", registration::runAfterRestore);
    }
}
