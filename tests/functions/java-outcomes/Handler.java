package outcomes;

import clonesafe.Clonesafe;
import clonesafe.Context;
import clonesafe.Ledger;
import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Writes a row and an entry, and then ends as the request says. See tests/system/runtimes/outcomes.rs. */
public final class Handler {
    private static final Map<String, List<Object>> ENTRIES = Map.of(
            "", List.of(1), "nan", List.of(Map.of("amount", Double.NaN)), "iterable", List.of(Path.of("a")));

    private final HikariDataSource pool = new HikariDataSource();
    private final List<String> events = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> wakeup = new CompletableFuture<>();
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
    private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
    private final Timer timer = new Timer();
    private final Map<String, Executor> executors = Map.of(
            "thread", job -> new Thread(job).start(),
            "fixed_pool", Executors.newFixedThreadPool(2),
            "cached_pool", Executors.newCachedThreadPool(),
            "common_pool", ForkJoinPool.commonPool(),
            "consumer", queue::add,
            "scheduler", job -> scheduler.schedule(job, 2, TimeUnit.SECONDS),
            "timer", job -> scheduleTask(job, 2000),
            "running_timer", job -> scheduleTask(job, 0));
    private FutureTask<Boolean> leftover;

    public Handler() throws Exception {
        pool.setJdbcUrl(System.getenv("JDBC_DATABASE_URL"));
        runStatement("SELECT 1");
        new Thread(new FutureTask<>(this::consumeJobs)).start();
        scheduler.scheduleWithFixedDelay(Thread::yield, 5, 5, TimeUnit.MILLISECONDS);
        awaitJobs();
        Clonesafe.registerBeforeCheckpoint(this::registerHookFromThread);
        Clonesafe.registerAfterRestore(() -> Clonesafe.registerAfterRestore(() -> events.add("nested")));
    }

    /** The main thread sleeps only after it has run the hooks. */
    private void registerHookFromThread() {
        Thread mainThread = Thread.currentThread();
        new Thread(() -> {
            while (mainThread.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            Clonesafe.registerBeforeCheckpoint(() -> events.add("late_before"));
        }).start();
    }

    private Void consumeJobs() throws InterruptedException {
        while (true) {
            queue.take().run();
        }
    }

    private void scheduleTask(Runnable job, long delayMillis) {
        timer.schedule(new TimerTask() {
            @Override
            public void run() {
                job.run();
            }
        }, delayMillis);
    }

    private void awaitJobs() throws Exception {
        for (String name : List.of("thread", "fixed_pool", "cached_pool", "common_pool", "consumer", "running_timer")) {
            FutureTask<Void> job = new FutureTask<>(() -> LockSupport.parkNanos(1_000_000), null);
            executors.get(name).execute(job);
            job.get();
        }
        scheduler.schedule(Thread::yield, 1, TimeUnit.HOURS).cancel(false);
    }

    private boolean runStatement(String sql) throws SQLException {
        try (Connection connection = pool.getConnection()) {
            return connection.createStatement().execute(sql);
        }
    }

    public Object handleRequest(Map<String, String> event, Context context) throws Exception {
        runStatement("INSERT INTO items VALUES ('request')");
        new Ledger().stageEntries(context, ENTRIES.get(event.getOrDefault("entries", "")));
        if (event.containsKey("starts")) {
            leftover = new FutureTask<>(() -> {
                wakeup.get();
                return runStatement("INSERT INTO items VALUES ('leftover')");
            });
            executors.get(event.get("starts")).execute(leftover);
        } else if (leftover != null) {
            wakeup.complete(null);
            leftover.get();
        }
        switch (event.getOrDefault("ends", "")) {
            case "awaited" -> awaitJobs();
            case "late_hook" -> {
                Clonesafe.registerBeforeCheckpoint(() -> events.add("never"));
                Clonesafe.registerAfterRestore(() -> events.add("late_after"));
            }
            case "failed_hook" -> Clonesafe.registerAfterRestore(() -> Integer.parseInt(""));
            case "error" -> throw new ArithmeticException();
            case "nan" -> {
                return List.of(Double.NaN);
            }
            default -> { }
        }
        return Map.of(
                "statusCode", event.getOrDefault("status", "200"),
                "events", events,
                "generation", Long.toString(Clonesafe.getIdentity().generation()),
                "id", Clonesafe.generateId(),
                "nonce", HexFormat.of().formatHex(Clonesafe.generateNonce()));
    }
}
