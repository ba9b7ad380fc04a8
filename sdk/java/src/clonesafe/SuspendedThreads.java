package clonesafe;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the other Java threads from before the heap scan until a worker has reseeded, so that they
 * neither create a generator that the scan misses nor use one early.
 *
 * <p>The host's {@code Clonesafe-Reseed-Thread} would also hold the JVM's own threads, and the
 * reseeding thread would deadlock at its first collection.
 */
final class SuspendedThreads {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final long suspender = Jvm.createSuspender();
    private final List<Thread> threads = new ArrayList<>();

    /** Suspends each other thread once it is blocked outside of any generator. */
    void suspendOthers() throws InterruptedException {
        if (suspender == 0) {
            throw new IllegalStateException("cannot suspend threads; remove the debugger's agent");
        }
        // A suspended thread may hold a class loader's lock, so this call loads the classes first.
        isBlocked(Thread.currentThread());
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            List<Thread> remaining = new ArrayList<>(Thread.getAllStackTraces().keySet());
            remaining.remove(Thread.currentThread());
            remaining.removeAll(threads);
            if (remaining.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("the thread \"" + remaining.get(0).getName()
                        + "\" is still running; an image can hold only blocked threads");
            }
            for (Thread thread : remaining) {
                suspendIfBlocked(thread);
            }
            Thread.sleep(1);
        }
    }

    List<Thread> listThreads() {
        return threads;
    }

    void resumeAll() {
        for (int index = 0; index < threads.size(); index++) {
            Jvm.setSuspended(suspender, threads.get(index), false);
        }
        threads.clear();
    }

    private void suspendIfBlocked(Thread thread) {
        if (Jvm.setSuspended(suspender, thread, true)) {
            if (isBlocked(thread)) {
                threads.add(thread);
            } else {
                Jvm.setSuspended(suspender, thread, false);
            }
        }
    }

    private static boolean isBlocked(Thread thread) {
        StackTraceElement[] frames = thread.getStackTrace();
        for (StackTraceElement frame : frames) {
            // The thread could overwrite the new state with one that it derived from the old.
            if (Reseeder.isGeneratorClass(frame.getClassName())) {
                return false;
            }
        }
        return thread.getState() != Thread.State.RUNNABLE || frames.length == 0 || frames[0].isNativeMethod();
    }
}
