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
        String path = "/clonesafe/v1/invocation/" + awsRequestId + "/entries";
        byte[] body = JsonWriter.encodeValue(entries);
        try {
            sendEntries(path, body, Credential.getCurrent());
        } catch (HostRefusedException error) {
            if (error.getStatus() != 403) {
                throw error;
            }
            // The cached credential expired. A refused call stages nothing, so it can be repeated.
            sendEntries(path, body, Credential.fetchFromHost());
        }
    }

    private static void sendEntries(String path, byte[] body, Credential credential) {
        Host.sendRequest(path, "Authorization: Bearer " + credential.exposeSecret() + "\r\n", body);
    }
}
