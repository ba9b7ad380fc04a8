package clonesafe;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP/1.1 connection to the host. The JDK's clients start threads, and retry on their own. */
final class HostConnection {
    private static final URI ENDPOINT = URI.create("http://" + System.getenv("AWS_LAMBDA_RUNTIME_API"));

    private final Socket socket = new Socket(java.net.Proxy.NO_PROXY);

    /** Holds the head of a response, which is far smaller. */
    private final byte[] buffer = new byte[8192];

    private long generation = GenerationPage.readGeneration();

    HostConnection() throws IOException {
        socket.setTcpNoDelay(true);
        socket.connect(new InetSocketAddress(ENDPOINT.getHost(), ENDPOINT.getPort()));
    }

    /** Encodes a GET request, or a POST request if there is a {@code body}. Each header ends with CRLF. */
    static byte[] encodeRequest(String path, String headers, byte[] body) {
        int bodyLength = body == null ? 0 : body.length;
        String head = (body == null ? "GET " : "POST ") + path + " HTTP/1.1\r\nHost: localhost\r\n"
                + "Content-Length: " + bodyLength + "\r\n" + headers + "\r\n";
        byte[] message = Arrays.copyOf(head.getBytes(StandardCharsets.ISO_8859_1), head.length() + bodyLength);
        if (body != null) {
            System.arraycopy(body, 0, message, head.length(), bodyLength);
        }
        return message;
    }

    /** Returns false for a connection of the image, which the restore has reset. */
    boolean isCurrent() {
        return generation == GenerationPage.readGeneration();
    }

    /** Records that the host has replaced this connection, as it does for {@code restore/next}. */
    void markCurrent() {
        generation = GenerationPage.readGeneration();
    }

    void closeSocket() throws IOException {
        socket.close();
    }

    void sendMessage(byte[] message) throws IOException {
        socket.getOutputStream().write(message);
    }

    HostResponse sendRequest(String path, String headers, byte[] body) throws IOException {
        try {
            sendMessage(encodeRequest(path, headers, body));
            return readResponse(socket.getInputStream());
        } catch (IOException error) {
            closeSocket();
            throw error;
        }
    }

    private HostResponse readResponse(InputStream input) throws IOException {
        int length = 0;
        int headEnd = -1;
        String text = "";
        while (headEnd < 0) {
            length += readBytes(input, buffer, length);
            text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
            headEnd = text.indexOf("\r\n\r\n");
        }
        Map<String, String> headers = new HashMap<>();
        int lineEnd = text.indexOf('\r');
        while (lineEnd < headEnd) {
            int colonIndex = text.indexOf(':', lineEnd);
            String name = text.substring(lineEnd + 2, colonIndex).toLowerCase(Locale.ROOT);
            lineEnd = text.indexOf('\r', colonIndex);
            headers.put(name, text.substring(colonIndex + 1, lineEnd).trim());
        }
        byte[] body = new byte[Integer.parseInt(headers.getOrDefault("content-length", "0"))];
        int bodyLength = length - headEnd - 4;
        System.arraycopy(buffer, headEnd + 4, body, 0, bodyLength);
        while (bodyLength < body.length) {
            bodyLength += readBytes(input, body, bodyLength);
        }
        int statusStart = "HTTP/1.1 ".length();
        return new HostResponse(Integer.parseInt(text.substring(statusStart, statusStart + 3)), headers, body);
    }

    private static int readBytes(InputStream input, byte[] destination, int offset) throws IOException {
        int count = input.read(destination, offset, destination.length - offset);
        if (count <= 0) {
            throw new EOFException("the host's response is incomplete");
        }
        return count;
    }
}
