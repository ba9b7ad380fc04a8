package clonesafe;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Stages webhooks, and calls to the functions that the manifest lists in {@code calls}. They exist only if the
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
        stagePayload(context, Map.of("type", "call", "function", functionName), payload, requestId, delay);
        return requestId;
    }

    /** Sends {@code payload} to {@code endpointName} at least once after the commit. Returns its generated ID. */
    public String stageWebhook(Context context, String endpointName, Object payload) {
        return stageWebhook(context, endpointName, payload, Clonesafe.generateId(), Duration.ZERO);
    }

    /** The same, at least {@code delay} after the commit. Returns {@code requestId}, which is its webhook-id. */
    public String stageWebhook(Context context, String endpointName, Object payload, String requestId, Duration delay) {
        stagePayload(context, Map.of("type", "webhook", "endpoint", endpointName), payload, requestId, delay);
        return requestId;
    }

    /** Cancels the message with {@code requestId} soon after the commit, unless it commits first. */
    public void stageCancellation(Context context, String functionName, String requestId) {
        stageMessage(context, Map.of("type", "cancellation", "function", functionName, "request_id", requestId));
    }

    /** Cancels the webhook with {@code requestId} soon after the commit, unless it is sent first. */
    public void stageWebhookCancellation(Context context, String endpointName, String requestId) {
        stageMessage(context, Map.of("type", "cancellation", "endpoint", endpointName, "request_id", requestId));
    }

    private static void stagePayload(
            Context context, Map<String, String> target, Object payload, String requestId, Duration delay) {
        Map<String, Object> message = new HashMap<>(target);
        message.put("request_id", requestId);
        message.put("payload", payload);
        message.put("delay_seconds", delay.getSeconds() + delay.getNano() / 1e9);
        stageMessage(context, message);
    }

    private static void stageMessage(Context context, Map<String, Object> message) {
        Staging.stageDocument(context.getAwsRequestId(), "messages", message);
    }
}
