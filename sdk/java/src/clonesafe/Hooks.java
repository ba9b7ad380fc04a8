package clonesafe;

import java.nio.charset.StandardCharsets;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The function's hooks, including the resources of {@code org.crac}. */
final class Hooks {
    /** {@code report} is the message that names the hook to the host. */
    private record NamedHook(Hook hook, byte[] report) {}

    private enum Phase { INITIALIZING, RESTORING, SERVING }

    private static final Deque<Hook> BEFORE_CHECKPOINT = new ConcurrentLinkedDeque<>();
    private static final Queue<NamedHook> AFTER_RESTORE = new ConcurrentLinkedQueue<>();

    private static volatile Phase phase = Phase.INITIALIZING;

    private static volatile boolean hasRuntime;

    private Hooks() {}

    static void declareRuntime() {
        hasRuntime = true;
    }

    /** Outside a sandbox, as in a unit test, no hook is due. */
    private static void checkRuntime() {
        if (!hasRuntime && System.getenv("AWS_LAMBDA_RUNTIME_API") != null) {
            throw new IllegalStateException("the hook would never run, because this copy of the SDK is not the "
                    + "runtime's; replace `command` in function.toml with `runtime = \"java\"` and `handler`, and "
                    + "load the SDK from the system class loader");
        }
    }

    /** Only a test initializes again. */
    static void beginInitialization() {
        phase = Phase.INITIALIZING;
    }

    static void addBeforeCheckpoint(Hook hook) {
        checkRuntime();
        if (phase == Phase.INITIALIZING) {
            BEFORE_CHECKPOINT.push(hook);
        }
    }

    static void addAfterRestore(String name, Hook hook) {
        checkRuntime();
        byte[] body = name.getBytes(StandardCharsets.UTF_8);
        AFTER_RESTORE.add(new NamedHook(hook, HostConnection.encodeRequest("/clonesafe/v1/hook", "", body)));
        if (phase == Phase.SERVING) {
            try {
                drainAfterRestore(false);
            } catch (Exception error) {
                throw new IllegalStateException("the hook " + name + " failed", error);
            }
        }
    }

    /** A hook may register further ones, as when a warm-up initializes a library. */
    static void runBeforeCheckpoint() throws Exception {
        while (hasPendingBeforeCheckpoint()) {
            BEFORE_CHECKPOINT.pop().run();
        }
    }

    static boolean hasPendingBeforeCheckpoint() {
        return !BEFORE_CHECKPOINT.isEmpty();
    }

    /** Call this before the image's other threads continue. */
    static void beginRestore() {
        phase = Phase.RESTORING;
    }

    static void runAfterRestore(boolean reportsHooks) throws Exception {
        drainAfterRestore(reportsHooks);
        // From here on, a thread that registers a hook runs it.
        phase = Phase.SERVING;
        drainAfterRestore(false);
    }

    private static void drainAfterRestore(boolean reportsHooks) throws Exception {
        for (NamedHook next = AFTER_RESTORE.poll(); next != null; next = AFTER_RESTORE.poll()) {
            if (reportsHooks) {
                HostConnection connection = Host.acquireConnection();
                connection.sendMessage(next.report);
                Host.releaseConnection(connection);
            }
            next.hook.run();
        }
    }
}
