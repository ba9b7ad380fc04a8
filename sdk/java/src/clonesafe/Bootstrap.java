package clonesafe;

import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The runtime: initializes the function, waits for the checkpoint, and serves requests in each worker. */
final class Bootstrap {
    private static final String TRACE_PROPERTY = "com.amazonaws.xray.traceHeader";
    private static final String RUNTIME_PATH = "/2018-06-01/runtime/";
    private static final String POOL_DEFAULTS_PATH = "/var/runtime/hikari.properties";
    private static final boolean HAS_SQL = System.getenv("_CLONESAFE_SQL") != null;

    private Bootstrap() {}

    /** The one argument is the manifest's {@code handler}. */
    public static void main(String[] arguments) {
        String errorResource = "init/error";
        String errorType = "Runtime.InitError";
        Handler handler;
        BackgroundWork backgroundWork;
        try {
            GenerationPage.mapPage(Path.of("/dev/sysgenid"));
            Hooks.declareRuntime();
            JvmTuning tuning = new JvmTuning();
            if (HAS_SQL) {
                Powertools.forbidIdempotency();
                System.getProperties().putIfAbsent("hikaricp.configurationFile", POOL_DEFAULTS_PATH);
            }
            backgroundWork = new BackgroundWork();
            handler = new Handler(arguments[0], true);
            errorType = "Runtime.BeforeSnapshotError";
            Hooks.runBeforeCheckpoint();
            backgroundWork.warmUp();
            HostResponse response = waitForRestore(tuning, handler);
            errorResource = "restore/error";
            errorType = "Runtime.AfterRestoreError";
            Hooks.runAfterRestore(response.findHeader("clonesafe-report-hooks") != null);
        } catch (Throwable error) {
            exitAfterFailure(errorResource, errorType, new Failure(error));
            return;
        }
        try {
            serveInvocations(handler, backgroundWork);
        } catch (Throwable error) {
            System.err.println("The runtime failed with " + new Failure(error).formatTrace(false));
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** Blocks until the checkpoint. Returns in each worker, once its generators are reseeded. */
    private static HostResponse waitForRestore(JvmTuning tuning, Handler handler) throws Exception {
        Reseeder reseeder = new Reseeder();
        ProcessIdentity identity = new ProcessIdentity();
        SuspendedThreads threads = new SuspendedThreads();
        // A scan also finds unreachable generators.
        System.gc();
        // This loads each class that is used below, where a suspended thread may hold a class
        // loader's lock. A generator that cannot be reseeded fails here, and so fails the deploy.
        reseeder.scanHeap();
        WarmUp.exerciseRuntime(handler, reseeder);
        tuning.prepareWorkers();
        hideUncaughtMessages();
        HostConnection connection = Host.acquireConnection();
        try {
            // Another thread can register a hook until it is suspended.
            do {
                threads.resumeAll();
                Hooks.runBeforeCheckpoint();
                // Every worker would write the buffered text again.
                flushOutput();
                threads.suspendOthers();
            } while (Hooks.hasPendingBeforeCheckpoint());
            reseeder.scanHeap();
            identity.prepareCheckpoint(threads.listThreads());
            HostResponse response = connection.sendRequest(RUNTIME_PATH + "restore/next", "", null).checkStatus();
            reseeder.reseedGenerators();
            identity.updateWorker();
            Hooks.beginRestore();
            connection.markCurrent();
            Host.releaseConnection(connection);
            Credential.acceptHeader(response);
            return response;
        } finally {
            threads.resumeAll();
        }
    }

    /** Keeps payload data out of the log. A handler that the function has installed stays. */
    private static void hideUncaughtMessages() {
        if (Thread.getDefaultUncaughtExceptionHandler() == null) {
            Thread.setDefaultUncaughtExceptionHandler(
                    (thread, error) -> System.err.println("A thread threw " + new Failure(error).formatTrace(false)));
        }
    }

    /** Without {@code [sql]}, the earlier work is that of the initialization. */
    private static void serveInvocations(Handler handler, BackgroundWork backgroundWork) {
        String headers = "";
        while (true) {
            HostResponse invocation = Host.sendRequest(RUNTIME_PATH + "invocation/next", headers, null);
            if (!HAS_SQL) {
                if (invocation.findHeader("clonesafe-previous-failure") != null && backgroundWork.hasNewWork()) {
                    // That work could stage with this request's context. The gateway uses another worker.
                    return;
                }
                serveInvocation(handler, invocation);
            } else {
                backgroundWork.recordEarlierWork();
                serveInvocation(handler, invocation);
                headers = backgroundWork.waitForNewWork() ? "" : "Clonesafe-Background-Work: running\r\n";
            }
        }
    }

    private static void serveInvocation(Handler handler, HostResponse invocation) {
        Credential.acceptHeader(invocation);
        Context context = new Context(invocation);
        String traceHeader = invocation.findHeader("lambda-runtime-trace-id");
        if (traceHeader == null) {
            System.clearProperty(TRACE_PROPERTY);
        } else {
            System.setProperty(TRACE_PROPERTY, traceHeader);
        }
        String outcome = "/response";
        byte[] body;
        try {
            body = handler.invokeMethod(invocation.body(), context);
        } catch (Throwable error) {
            Failure failure = new Failure(error);
            // The message goes to the caller only, because it may quote the payload.
            System.err.println("The handler threw " + failure.formatTrace(false));
            outcome = "/error";
            body = failure.encodeFunctionError();
        }
        // An interrupt that one request left would fail the next.
        Thread.interrupted();
        flushOutput();
        try {
            Host.sendRequest(RUNTIME_PATH + "invocation/" + context.getAwsRequestId() + outcome, "", body);
        } catch (HostRefusedException error) {
            System.err.println(error.getMessage());
        }
    }

    private static void exitAfterFailure(String resource, String errorType, Failure failure) {
        try {
            flushOutput();
            String header = "Lambda-Runtime-Function-Error-Type: " + errorType + "\r\n";
            Host.sendRequest(RUNTIME_PATH + resource, header, failure.encodeRuntimeError(errorType));
        } catch (UncheckedIOException | HostRefusedException error) {
            System.err.println(failure.formatTrace(true));
        } finally {
            // A return from main would wait for the function's threads.
            Runtime.getRuntime().halt(1);
        }
    }

    private static void flushOutput() {
        System.out.flush();
        System.err.flush();
    }
}
