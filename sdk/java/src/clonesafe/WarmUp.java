package clonesafe;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Loads, links and compiles the runtime's code once, instead of in every worker. */
final class WarmUp {
    private static final int ROUND_COUNT = 100;

    private static final byte[] PAYLOAD =
            "{\"text\": \"a\\n\", \"count\": 1, \"values\": {\"key\": [1, 1.5, true, null]}}"
                    .getBytes(StandardCharsets.UTF_8);

    record Sample(String text, long count, Map<String, Object> values) {}

    private WarmUp() {}

    /** Runs none of the function's code, and changes none of its state. */
    static void exerciseRuntime(Handler functionHandler, Reseeder reseeder) throws Exception {
        Handler handler = new Handler(WarmUp.class.getName(), false);
        Map<String, String> headers = new HashMap<>(Map.of("lambda-runtime-deadline-ms", "0"));
        for (int round = 0; round < ROUND_COUNT; round++) {
            headers.put("clonesafe-credential", Credential.fetchFromHost().exposeSecret());
            HostResponse invocation = new HostResponse(200, headers, PAYLOAD);
            Credential.acceptHeader(invocation);
            Context context = new Context(invocation);
            functionHandler.adaptContext(context);
            HostConnection.encodeRequest("/", "", handler.invokeMethod(invocation.body(), context));
            reseeder.warmUp();
        }
    }

    public static List<Object> handleRequest(Sample sample, Context context) {
        return Arrays.asList(
                sample,
                Map.of("id", Clonesafe.generateId(), "nonce", Clonesafe.generateNonce()),
                Clonesafe.getIdentity(),
                Clonesafe.getCredential().exposeSecret().length(),
                context.getRequestId(),
                context.getAwsRequestId(),
                context.getRemainingTimeInMillis());
    }
}
