package clonesafe;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Answers the SDK's calls in a unit test, with the limits of a real host. */
final class TestHost {
    private static final int MAX_STAGED_BYTES = 1024 * 1024;
    private static final int MAX_DELAY_SECONDS = 90 * 86400;

    private final Map<String, String> secrets;
    /** Null outside an invocation. */
    private final String executionId;
    private List<Object> entries = List.of();
    private List<Map<?, ?>> messages = List.of();

    TestHost(Map<String, String> secrets, String executionId) {
        this.secrets = secrets;
        this.executionId = executionId;
    }

    static boolean isValidRequestId(Object requestId) {
        return requestId instanceof String text && text.matches("[!-~]{1,255}");
    }

    synchronized TestWorker.Result createResult(Object response) {
        return new TestWorker.Result(response, null, true, false, entries, messages);
    }

    synchronized HostResponse answerCall(String path, byte[] body) {
        String[] segments = path.substring("/clonesafe/v1/".length()).split("/");
        Map<String, Object> document = Map.of("credential", "test");
        if (segments[0].equals("secrets")) {
            requireCondition(secrets.containsKey(segments[1]), 404, "the TestWorker's secrets lack " + segments[1]);
            document = Map.of("value", secrets.get(segments[1]), "version", 1);
        } else if (segments[0].equals("invocation")) {
            requireCondition(segments[1].equals(executionId), 409, "the context's invocation is not running");
            stageDocument(JsonParser.parseDocument(body));
        }
        return new HostResponse(200, Map.of(), JsonWriter.encodeValue(document));
    }

    /** {@code document} is a list of entries, or one message. */
    private void stageDocument(Object document) {
        if (document instanceof Map<?, ?> message) {
            boolean hasValidId = isValidRequestId(message.get("request_id"));
            requireCondition(hasValidId, 400, "requestId must have 1 to 255 visible ASCII characters");
            if (message.get("endpoint") instanceof String name) {
                boolean isValid = name.matches("[\\w-]{1,64}") && !message.get("request_id").toString().contains(".");
                requireCondition(isValid, 400, "endpointName must match [\\w-]{1,64}, and requestId have no period");
            }
            double seconds = message.get("delay_seconds") instanceof Number number ? number.doubleValue() : 0;
            requireCondition(seconds >= 0 && seconds <= MAX_DELAY_SECONDS, 400, "delay must be from 0 to 90 days");
            List<Map<?, ?>> extended = new ArrayList<>(messages);
            extended.add(message);
            checkLimits("messages", 100, extended.stream().map(staged -> staged.get("payload")).toList());
            messages = extended;
        } else {
            List<Object> extended = new ArrayList<>(entries);
            extended.addAll((List<?>) document);
            checkLimits("entries", 1000, extended);
            entries = extended;
        }
    }

    private static void checkLimits(String name, int maxCount, List<?> values) {
        long byteCount = values.stream().mapToLong(value -> JsonWriter.encodeValue(value).length).sum();
        String message = "one invocation can stage " + maxCount + " " + name + " and " + MAX_STAGED_BYTES + " bytes";
        requireCondition(values.size() <= maxCount && byteCount <= MAX_STAGED_BYTES, 413, message);
    }

    private static void requireCondition(boolean condition, int status, String message) {
        if (!condition) {
            throw new HostRefusedException(status, message);
        }
    }
}
