package clonesafe;

/** Adds ledger entries and messages to the running invocation. */
final class Staging {
    private Staging() {}

    /** Sends {@code document} to the execution's {@code resource}, which is "entries" or "messages". */
    static void stageDocument(String awsRequestId, String resource, Object document) {
        String path = "/clonesafe/v1/invocation/" + awsRequestId + "/" + resource;
        byte[] body = JsonWriter.encodeValue(document);
        try {
            sendDocument(path, body, Credential.getCurrent());
        } catch (HostRefusedException error) {
            if (error.getStatus() != 403) {
                throw error;
            }
            // The cached credential expired. A refused call stages nothing, so it can be repeated.
            sendDocument(path, body, Credential.fetchFromHost());
        }
    }

    private static void sendDocument(String path, byte[] body, Credential credential) {
        Host.sendRequest(path, "Authorization: Bearer " + credential.exposeSecret() + "\r\n", body);
    }
}
