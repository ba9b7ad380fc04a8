package clonesafe;

import java.util.Collection;

/** Stages ledger entries. It is safe to store in the image and to use from several threads. */
public final class Ledger {
    public Ledger() {
        Powertools.forbidIdempotency();
    }

    /**
     * Appends {@code entries} to those of the running invocation. They commit together with the
     * handler's response, exactly once for each request ID, or not at all if the handler fails.
     */
    public void stageEntries(Context context, Collection<?> entries) {
        stageEntries(context.getAwsRequestId(), entries);
    }

    /** The same for a handler that takes Lambda's context, with its {@code getAwsRequestId()}. */
    public void stageEntries(String awsRequestId, Collection<?> entries) {
        Staging.stageDocument(awsRequestId, "entries", entries);
    }
}
