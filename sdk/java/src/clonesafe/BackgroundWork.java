package clonesafe;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/** Finds the threads and jobs that outlive a handler, whose SQL or entries could join the next request. */
final class BackgroundWork {
    private static final long COMPLETION_TIMEOUT_NANOS = 1_000_000_000;
    private static final long COMPLETION_POLL_NANOS = 1_000_000;
    private static final long WAKEUP_POLL_NANOS = 20_000;
    private static final int WARM_UP_COUNT = 100;

    /** Libraries start these on demand, and send no statement of their own from them. */
    private static final Pattern LIBRARY_THREAD_NAME = Pattern.compile(
            "PostgreSQL-JDBC-.*|.*(housekeeper|connection[ -](adder|closer))|idle-connection-reaper|OkHttp TaskRunner"
                    + "|HttpClient-\\d+-SelectorManager");

    private final ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    private final PoolJobs poolJobs = new PoolJobs();

    /** The object on which each idle consumer of a queue was parked when the handler began. */
    private final Map<Thread, Object> consumers = new HashMap<>();

    private Set<Object> earlierWork = Set.of();

    /** Loads and compiles this code before the checkpoint. */
    void warmUp() {
        for (int index = 0; index < WARM_UP_COUNT; index++) {
            recordEarlierWork();
            readWaitCount(Thread.currentThread());
        }
    }

    void recordEarlierWork() {
        poolJobs.ignoreScheduledJobs();
        consumers.clear();
        for (Thread thread : listThreads()) {
            Object blocker = LockSupport.getBlocker(thread);
            if (blocker instanceof Condition || blocker instanceof BlockingQueue) {
                consumers.put(thread, blocker);
            }
        }
        earlierWork = listWork();
    }

    /** Returns whether all work since {@link #recordEarlierWork} has finished. Its SQL is read-only meanwhile. */
    boolean waitForNewWork() {
        long deadline = System.nanoTime() + COMPLETION_TIMEOUT_NANOS;
        while (true) {
            for (Thread thread : listThreads()) {
                wakeIfIdle(thread, deadline);
            }
            if (System.nanoTime() - deadline > 0) {
                logNewWork();
                return false;
            } else if (earlierWork.containsAll(listWork())) {
                return true;
            }
            LockSupport.parkNanos(COMPLETION_POLL_NANOS);
        }
    }

    /** Like {@link #waitForNewWork}, but without waiting for that work. */
    boolean hasNewWork() {
        long deadline = System.nanoTime() + COMPLETION_TIMEOUT_NANOS;
        for (Thread thread : listThreads()) {
            wakeIfIdle(thread, deadline);
        }
        if (earlierWork.containsAll(listWork())) {
            return false;
        }
        logNewWork();
        return true;
    }

    /** A job's {@code toString} could quote the payload. */
    private void logNewWork() {
        for (Object key : listWork()) {
            if (!earlierWork.contains(key)) {
                Object name = key instanceof Thread || key instanceof PoolJobs.RunningJob ? key : key.getClass();
                System.err.println("The worker terminates, because this has outlived its handler: " + name);
            }
        }
    }

    /**
     * A thread that has been handed a job looks idle until it runs. After a spurious wakeup, it has
     * either taken its job or parked again.
     */
    private void wakeIfIdle(Thread thread, long deadline) {
        if (isIdle(thread)) {
            long waitCount = readWaitCount(thread);
            LockSupport.unpark(thread);
            while (thread.isAlive() && readWaitCount(thread) == waitCount && System.nanoTime() - deadline <= 0) {
                LockSupport.parkNanos(WAKEUP_POLL_NANOS);
            }
        }
    }

    private boolean isIdle(Thread thread) {
        Object blocker = consumers.get(thread);
        return blocker != null && blocker == LockSupport.getBlocker(thread) || poolJobs.isIdleExecutorThread(thread);
    }

    @SuppressWarnings("deprecation") // Java 17 has no threadId.
    private long readWaitCount(Thread thread) {
        ThreadInfo information = threadBean.getThreadInfo(thread.getId());
        return information == null ? -1 : information.getWaitedCount();
    }

    private Set<Object> listWork() {
        Set<Object> work = new HashSet<>();
        for (Thread thread : listThreads()) {
            if (!poolJobs.addJobs(thread, work) && !isIdle(thread)) {
                work.add(thread);
            }
        }
        PoolJobs.addIfBusy(ForkJoinPool.commonPool(), work);
        return work;
    }

    /** The JDK's own threads are outside the main thread's group. */
    private static List<Thread> listThreads() {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        Thread[] candidates = new Thread[16];
        while (group.enumerate(candidates) == candidates.length) {
            candidates = new Thread[2 * candidates.length];
        }
        List<Thread> threads = new ArrayList<>();
        for (Thread thread : candidates) {
            if (thread != null && thread != Thread.currentThread()
                    && !LIBRARY_THREAD_NAME.matcher(thread.getName()).matches()) {
                threads.add(thread);
            }
        }
        return threads;
    }
}
