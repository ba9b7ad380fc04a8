package clonesafe;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Calls the host over a pool of connections. It takes no lock, which a suspended thread could hold. */
final class Host {
    private static final int MAX_IDLE_CONNECTIONS = 64;
    private static final Queue<HostConnection> IDLE_CONNECTIONS = new ConcurrentLinkedQueue<>();
    private static volatile TestHost testHost;

    private Host() {}

    static void setTestHost(TestHost host) {
        testHost = host;
    }

    /** Returns an idle connection of this generation, or a new one. */
    static HostConnection acquireConnection() throws IOException {
        for (HostConnection next = IDLE_CONNECTIONS.poll(); next != null; next = IDLE_CONNECTIONS.poll()) {
            if (next.isCurrent()) {
                return next;
            }
            next.closeSocket();
        }
        return new HostConnection();
    }

    static void releaseConnection(HostConnection connection) throws IOException {
        if (IDLE_CONNECTIONS.size() < MAX_IDLE_CONNECTIONS) {
            IDLE_CONNECTIONS.add(connection);
        } else {
            connection.closeSocket();
        }
    }

    /** Throws {@link HostRefusedException} for an error status. */
    static HostResponse sendRequest(String path, String headers, byte[] body) {
        if (testHost != null) {
            return testHost.answerCall(path, body);
        }
        long generation = GenerationPage.readGeneration();
        try {
            HostConnection connection = acquireConnection();
            HostResponse response = connection.sendRequest(path, headers, body);
            if (response.isSuccess()) {
                releaseConnection(connection);
            } else {
                // The host may close a connection whose request body it did not read.
                connection.closeSocket();
            }
            return response.checkStatus();
        } catch (IOException error) {
            if (generation == GenerationPage.readGeneration()) {
                throw new UncheckedIOException(error);
            }
            // The checkpoint interrupted the call, and the restore reset its connection.
            return sendRequest(path, headers, body);
        }
    }
}
