package clonesafe;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Stages messages to the functions that the manifest lists in {@code calls}. They exist only if the
 * running invocation commits. It is safe to store in the image and to use from several threads.
 *
 * <p>A handler that takes Lambda's context passes {@link Context#findContext(String)}.
 */
public final class Outbox {
    public Outbox() {
        Powertools.forbidIdempotency();
    }

    /** Invokes {@code functionName} after the commit. Returns the call's generated request ID. */
    public String stageCall(Context context, String functionName, Object payload) {
        return stageCall(context, functionName, payload, Clonesafe.generateId(), Duration.ZERO);
    }

    /** Invokes {@code functionName} at least {@code delay} after the commit. Returns {@code requestId}. */
    public String stageCall(Context context, String functionName, Object payload, String requestId, Duration delay) {
        Map<String, Object> message = createMessage("call", functionName, requestId);
        message.put("payload", payload);
        message.put("delay_seconds", delay.getSeconds() + delay.getNano() / 1e9);
        Staging.stageDocument(context.getAwsRequestId(), "messages", message);
        return requestId;
    }

    /** Cancels the message with {@code requestId} soon after the commit, unless it commits first. */
    public void stageCancellation(Context context, String functionName, String requestId) {
        Map<String, Object> message = createMessage("cancellation", functionName, requestId);
        Staging.stageDocument(context.getAwsRequestId(), "messages", message);
    }

    private static Map<String, Object> createMessage(String type, String functionName, String requestId) {
        return new HashMap<>(Map.of("type", type, "function", functionName, "request_id", requestId));
    }
}
