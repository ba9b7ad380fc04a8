package clonesafe;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The function's hooks, including the resources of {@code org.crac}. */
final class Hooks {
    /** {@code report} is the message that names the hook to the host. */
    private record NamedHook(Hook hook, byte[] report) {}

    private static final List<Hook> BEFORE_CHECKPOINT = Collections.synchronizedList(new ArrayList<>());
    private static final Queue<NamedHook> AFTER_RESTORE = new ConcurrentLinkedQueue<>();

    /** A later registration could never run, and would only leak its object. */
    private static volatile boolean isFinished;

    private Hooks() {}

    static void addBeforeCheckpoint(Hook hook) {
        if (!isFinished) {
            BEFORE_CHECKPOINT.add(hook);
        }
    }

    static void addAfterRestore(String name, Hook hook) {
        if (!isFinished) {
            byte[] body = name.getBytes(StandardCharsets.UTF_8);
            AFTER_RESTORE.add(new NamedHook(hook, HostConnection.encodeRequest("/clonesafe/v1/hook", "", body)));
        }
    }

    /** A hook may register further ones, as when a warm-up initializes a library. */
    static void runBeforeCheckpoint() throws Exception {
        while (!BEFORE_CHECKPOINT.isEmpty()) {
            BEFORE_CHECKPOINT.remove(BEFORE_CHECKPOINT.size() - 1).run();
        }
    }

    static void runAfterRestore(boolean reportsHooks) throws Exception {
        for (NamedHook next = AFTER_RESTORE.poll(); next != null; next = AFTER_RESTORE.poll()) {
            if (reportsHooks) {
                HostConnection connection = Host.acquireConnection();
                connection.sendMessage(next.report);
                Host.releaseConnection(connection);
            }
            next.hook.run();
        }
        isFinished = true;
    }
}
