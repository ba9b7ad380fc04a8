package clonesafe;

import java.lang.reflect.Field;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;

/** Lists the unfinished jobs of the JDK's executors and timers. No public method leads from a thread to those. */
final class PoolJobs {
    private static final String WORKER_CLASS_NAME = "java.util.concurrent.ThreadPoolExecutor$Worker";
    private static final String SCHEDULER_CLASS_NAME = "java.util.concurrent.ScheduledThreadPoolExecutor";
    private static final int TIMER_TASK_SCHEDULED = 1;

    /** Java 19 moved a thread's {@code Runnable} into this object. It is null before that. */
    private final Field holderField = Runtime.version().feature() < 19 ? null : findField("java.lang.Thread", "holder");

    private final Field targetField = holderField == null
            ? findField("java.lang.Thread", "target")
            : findField("java.lang.Thread$FieldHolder", "task");
    private final Field executorField = findField(WORKER_CLASS_NAME, "this$0");
    private final Field completedCountField = findField(WORKER_CLASS_NAME, "completedTasks");
    private final Field lockStateField = findField("java.util.concurrent.locks.AbstractQueuedSynchronizer", "state");
    private final Field sequencerField = findField(SCHEDULER_CLASS_NAME, "sequencer");
    private final Field sequenceField = findField(SCHEDULER_CLASS_NAME + "$ScheduledFutureTask", "sequenceNumber");
    private final Field timerQueueField = findField("java.util.TimerThread", "queue");
    private final Field timerTasksField = findField("java.util.TaskQueue", "queue");
    private final Field timerStateField = findField("java.util.TimerTask", "state");

    private long firstSequenceNumber;

    record RunningJob(Thread thread, Object completedCount) {}

    /** Omits the jobs that are scheduled by now. A periodic one leaves its queue while it runs, and would look new. */
    void ignoreScheduledJobs() {
        firstSequenceNumber = ((Number) readField(sequencerField, null)).longValue();
    }

    /** Adds a key for each job of the pool that {@code thread} serves. Returns false if it serves none. */
    boolean addJobs(Thread thread, Set<Object> jobs) {
        Object worker = findWorker(thread);
        if (worker != null) {
            addExecutorJobs(thread, worker, jobs);
        } else if (thread instanceof ForkJoinWorkerThread poolThread) {
            addIfBusy(poolThread.getPool(), jobs);
        } else if (timerQueueField.getDeclaringClass().isInstance(thread)) {
            addTimerJobs(thread, jobs);
        } else {
            return false;
        }
        return true;
    }

    static void addIfBusy(ForkJoinPool pool, Set<Object> jobs) {
        if (pool.hasQueuedSubmissions() || !pool.isQuiescent()) {
            jobs.add(pool);
        }
    }

    /** A worker holds its own lock while it runs a job. */
    boolean isIdleExecutorThread(Thread thread) {
        Object worker = findWorker(thread);
        return worker != null && (int) readField(lockStateField, worker) <= 0;
    }

    private void addExecutorJobs(Thread thread, Object worker, Set<Object> jobs) {
        for (Runnable job : ((ThreadPoolExecutor) readField(executorField, worker)).getQueue()) {
            boolean isEarlier = sequenceField.getDeclaringClass().isInstance(job)
                    && (long) readField(sequenceField, job) < firstSequenceNumber;
            if (!isEarlier && !(job instanceof Future<?> future && future.isDone())) {
                jobs.add(job);
            }
        }
        // A running thread may have taken a job from the queue, and not yet its lock.
        if (thread.getState() == Thread.State.RUNNABLE && isIdleExecutorThread(thread)) {
            jobs.add(new Object());
        } else if (!isIdleExecutorThread(thread)) {
            jobs.add(new RunningJob(thread, readField(completedCountField, worker)));
        }
    }

    private void addTimerJobs(Thread thread, Set<Object> jobs) {
        Object queue = readField(timerQueueField, thread);
        synchronized (queue) {
            for (TimerTask task : (TimerTask[]) readField(timerTasksField, queue)) {
                if (task != null && (int) readField(timerStateField, task) == TIMER_TASK_SCHEDULED) {
                    jobs.add(task);
                }
            }
        }
        StackTraceElement[] frames = thread.getStackTrace();
        int index = 0;
        while (index < frames.length && frames[index].getClassName().equals(Object.class.getName())) {
            index++;
        }
        // An idle timer is in Object.wait, called from its main loop.
        if (index == 0 || !frames[index].getMethodName().equals("mainLoop")) {
            jobs.add(thread);
        }
    }

    /** Returns null unless {@code thread} belongs to a {@code ThreadPoolExecutor}. */
    private Object findWorker(Thread thread) {
        Object target = readField(targetField, holderField == null ? thread : readField(holderField, thread));
        return executorField.getDeclaringClass().isInstance(target) ? target : null;
    }

    private static Field findField(String className, String name) {
        try {
            Field field = Class.forName(className).getDeclaredField(name);
            Jvm.makeAccessible(field);
            return field;
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("this version of " + className + " is not supported", error);
        }
    }

    private static Object readField(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }
}
