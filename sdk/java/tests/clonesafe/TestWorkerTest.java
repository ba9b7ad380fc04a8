package clonesafe;

import clonesafe.TestWorker.Attempt;
import clonesafe.TestWorker.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Uses {@link TestWorker} as a function's own tests do. Run it with {@code make test-sdks}. */
public final class TestWorkerTest {
    private static final List<Object> EVENTS = new ArrayList<>();

    public record Input(int entryCount, String secretName, int status, String entry) {}

    public static class Payments {
        public Payments() {
            Clonesafe.registerBeforeCheckpoint(() -> EVENTS.add("before"));
            Clonesafe.registerAfterRestore(() -> EVENTS.add(Clonesafe.getSecret("KEY").exposeSecret()));
        }

        public Map<String, Object> handleRequest(Input input, Context context) {
            EVENTS.add(context.isProbe());
            new Ledger().stageEntries(context, Collections.nCopies(input.entryCount, "entry"));
            new Outbox().stageCall(context, "void", 1);
            if (input.entry != null) {
                new Ledger().stageEntries(context, List.of(input.entry));
            }
            if (input.secretName != null) {
                Clonesafe.getSecret(input.secretName);
            }
            return Map.of("id", Clonesafe.generateId(), "statusCode", input.status);
        }
    }

    private TestWorkerTest() {}

    public static void main(String[] arguments) throws Exception {
        TestWorker worker = new TestWorker(Payments.class.getName(), Map.of("KEY", "first"));
        new TestWorker(Payments.class.getName(), Map.of("KEY", "second"));
        String payload = "{\"entryCount\": 2}";
        Result probe = worker.invokeHandler(payload, new Attempt("r", null, true, 1));
        assertTrue(probe.error() == null && !probe.isCommitted(), probe);
        Result first = worker.invokeHandler(payload, new Attempt("r", "shop", false, 2));
        assertTrue(first.entries().equals(List.of("entry", "entry")) && first.messages().size() == 1, first);
        Result retry = worker.invokeHandler(payload, new Attempt("r"));
        assertTrue(retry.isReplayed() && retry.response().equals(first.response()), retry);
        assertFailure(worker.invokeHandler("{}", new Attempt("r")), "another payload");
        assertFailure(worker.invokeHandler(payload, new Attempt("r", "other", false, 1)), "another caller");
        assertTrue(EVENTS.equals(List.of("before", "first", "before", "second", true, false, false)), EVENTS);

        Attempt attempt = new Attempt("failing");
        assertFailure(worker.invokeHandler("{\"entryCount\": 1001}", attempt), "1000 entries");
        assertFailure(worker.invokeHandler("{\"secretName\": \"OTHER\"}", attempt), "lack OTHER");
        assertFailure(worker.invokeHandler("{\"rawPath\": \"/\", \"status\": 500}", attempt), "status 500");
        assertFailure(worker.invokeHandler("{\"entry\": \"\\u0000\"}", attempt), "U+0000");
        assertFailure(worker.invokeHandler("{\"entry\": \"\\ud83d\"}", attempt), "unpaired surrogate");
        String missing = "{\"requestContext\": {\"elb\": {}}, \"status\": 404}";
        assertFailure(worker.invokeHandler(missing, attempt), "status 404");
        worker.setCommitStatuses(Set.of(404));
        assertTrue(worker.invokeHandler(missing, attempt).isCommitted(), missing);
    }

    private static void assertFailure(Result result, String expected) {
        assertTrue(String.valueOf(result.error()).contains(expected), result);
        assertTrue(!result.isCommitted() && result.messages().isEmpty(), result);
    }

    private static void assertTrue(boolean condition, Object actual) {
        if (!condition) {
            throw new AssertionError(actual);
        }
    }
}
