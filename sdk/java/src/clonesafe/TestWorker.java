package clonesafe;

import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Runs a function in the test's own process, without a cluster, and remembers the request IDs that it commits. */
public final class TestWorker {
    /**
     * The outcome of one attempt, in maps, lists, strings and {@code BigDecimal}s. {@code entries} and
     * {@code messages} are those that this attempt has committed, so a replay has none.
     */
    public record Result(Object response, Throwable error, boolean isCommitted, boolean isReplayed,
            List<Object> entries, List<Map<?, ?>> messages) {}

    /** All executions but the last are discarded, as after a crash or a hedge. A probe commits nothing. */
    public record Attempt(String requestId, String caller, boolean isProbe, int executionCount) {
        public Attempt {
            if (!TestHost.isValidRequestId(requestId)) {
                throw new IllegalArgumentException("requestId must have 1 to 255 visible ASCII characters");
            }
            if (executionCount < 1) {
                throw new IllegalArgumentException("executionCount is " + executionCount + ", expected at least 1");
            }
        }

        public Attempt(String requestId) {
            this(requestId, null, false, 1);
        }
    }

    private record Commit(String caller, Object event, byte[] response) {}

    private static final int MAX_PAYLOAD_BYTES = 6 * 1024 * 1024;
    private static final int HANDLER_TIMEOUT_MS = 5000;
    /** A process has one generation, so one worker runs at a time. */
    private static final Object LOCK = new Object();
    private static long nextGeneration = System.currentTimeMillis() * 1000;

    private final Map<String, Commit> commits = new HashMap<>();
    private final Map<String, String> secrets;
    private final Handler handler;
    private long generation;
    private Set<Integer> commitStatuses = Set.of(402);

    /** Constructs the handler, which is named as in the manifest, and runs the hooks that have not run yet. */
    public TestWorker(String handlerName, Map<String, String> secrets) throws Exception {
        if (System.getenv("AWS_LAMBDA_RUNTIME_API") != null) {
            throw new IllegalStateException("a TestWorker cannot run in a deployed function");
        }
        this.secrets = Map.copyOf(secrets);
        synchronized (LOCK) {
            generation = nextGeneration++;
            attachHost(null);
            Hooks.beginInitialization();
            handler = new Handler(handlerName, true);
            Hooks.runBeforeCheckpoint();
            generation = nextGeneration++;
            attachHost(null);
            Hooks.beginRestore();
            Hooks.runAfterRestore(false);
        }
    }

    /** Sets {@code commit_statuses} of the manifest's {@code [http]}. The default is 402. */
    public void setCommitStatuses(Set<Integer> statuses) {
        commitStatuses = Set.copyOf(statuses);
    }

    /** Makes one attempt with the JSON text {@code payload}. */
    public Result invokeHandler(String payload, Attempt attempt) {
        byte[] json = payload.getBytes(StandardCharsets.UTF_8);
        Object event = parseBoundedJson("payload", json);
        synchronized (LOCK) {
            Commit commit = commits.get(attempt.requestId);
            if (commit != null && !attempt.isProbe) {
                return replayCommit(commit, attempt.caller, event);
            }
            for (int index = 1; index < attempt.executionCount; index++) {
                runExecution(json, event, attempt);
            }
            Result result = runExecution(json, event, attempt);
            if (result.isCommitted) {
                byte[] response = JsonWriter.encodeValue(result.response);
                commits.put(attempt.requestId, new Commit(attempt.caller, event, response));
            }
            return result;
        }
    }

    private static Result replayCommit(Commit commit, String caller, Object event) {
        if (caller != null && commit.caller != null && !caller.equals(commit.caller)) {
            return discardWrites(null, new IllegalStateException("the request ID is committed by another caller"));
        }
        if (!Objects.equals(event, commit.event)) {
            return discardWrites(null, new IllegalStateException("the request ID is committed with another payload"));
        }
        return new Result(JsonParser.parseDocument(commit.response), null, true, true, List.of(), List.of());
    }

    private Result runExecution(byte[] payload, Object event, Attempt attempt) {
        String executionId = UUID.randomUUID().toString();
        Map<String, String> headers = new HashMap<>();
        headers.put("clonesafe-request-id", attempt.requestId);
        headers.put("clonesafe-caller", attempt.caller);
        headers.put("clonesafe-probe", attempt.isProbe ? "true" : null);
        headers.put("lambda-runtime-aws-request-id", executionId);
        headers.put("lambda-runtime-deadline-ms", Long.toString(System.currentTimeMillis() + HANDLER_TIMEOUT_MS));
        TestHost host = attachHost(executionId);
        try {
            byte[] body = handler.invokeMethod(payload, new Context(new HostResponse(200, headers, payload)));
            Object response = parseBoundedJson("response", body);
            Integer status = TestOutput.findErrorStatus(event, response, commitStatuses);
            if (status != null) {
                return discardWrites(response, new IllegalStateException("HTTP status " + status + " does not commit"));
            }
            Result result = host.createResult(response);
            TestOutput.checkEntryText(result.entries);
            return attempt.isProbe ? discardWrites(response, null) : result;
        } catch (InvocationTargetException error) {
            return discardWrites(null, error.getCause());
        } catch (ReflectiveOperationException | RuntimeException error) {
            return discardWrites(null, error);
        } finally {
            attachHost(null);
        }
    }

    private TestHost attachHost(String executionId) {
        TestHost host = new TestHost(secrets, executionId);
        GenerationPage.createTestPage(generation);
        Host.setTestHost(host);
        return host;
    }

    private static Result discardWrites(Object response, Throwable error) {
        return new Result(response, error, false, false, List.of(), List.of());
    }

    private static Object parseBoundedJson(String name, byte[] json) {
        if (json.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("the " + name + " has more than " + MAX_PAYLOAD_BYTES + " bytes");
        }
        return JsonParser.parseDocument(json);
    }
}
