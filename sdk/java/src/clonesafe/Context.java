package clonesafe;

/** Describes one execution of a request, with the method names of AWS Lambda's context. */
public final class Context {
    static final int MEMORY_LIMIT_MIB =
            Integer.parseInt(System.getenv().getOrDefault("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "0"));

    private static volatile Context latest;

    private final HostResponse invocation;

    Context(HostResponse invocation) {
        this.invocation = invocation;
        latest = this;
    }

    /** Returns the running execution's context, for a handler that takes Lambda's. */
    public static Context findContext(String awsRequestId) {
        Context context = latest;
        if (context == null || !context.getAwsRequestId().equals(awsRequestId)) {
            throw new IllegalArgumentException("awsRequestId is not that of the running execution");
        }
        return context;
    }

    /** Returns the client's idempotency key. It is the same in every attempt. */
    public String getRequestId() {
        return invocation.findHeader("clonesafe-request-id");
    }

    /** Returns the caller of the client's credential, or null for the API token and for a probe. */
    public String getCaller() {
        return invocation.findHeader("clonesafe-caller");
    }

    /** Returns whether {@code deploy} has sent the request. A probe commits nothing. */
    public boolean isProbe() {
        return invocation.findHeader("clonesafe-probe") != null;
    }

    /** Returns the W3C trace context for the handler's spans, or null if the request has no trace. */
    public String getTraceparent() {
        return invocation.findHeader("traceparent");
    }

    /** Returns the ID of this one execution. */
    public String getAwsRequestId() {
        return invocation.findHeader("lambda-runtime-aws-request-id");
    }

    public String getFunctionName() {
        return System.getenv("AWS_LAMBDA_FUNCTION_NAME");
    }

    public String getFunctionVersion() {
        return System.getenv("AWS_LAMBDA_FUNCTION_VERSION");
    }

    public String getInvokedFunctionArn() {
        return invocation.findHeader("lambda-runtime-invoked-function-arn");
    }

    public int getMemoryLimitInMB() {
        return MEMORY_LIMIT_MIB;
    }

    /** Returns the time until the host terminates the handler. */
    public int getRemainingTimeInMillis() {
        long deadline = Long.parseLong(invocation.findHeader("lambda-runtime-deadline-ms"));
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, deadline - System.currentTimeMillis()));
    }
}
