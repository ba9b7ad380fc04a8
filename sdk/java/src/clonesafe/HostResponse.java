package clonesafe;

import java.util.Map;

/** The names in {@code headers} are in lowercase. */
record HostResponse(int status, Map<String, String> headers, byte[] body) {
    String findHeader(String name) {
        return headers.get(name);
    }

    Map<?, ?> parseBody() {
        return (Map<?, ?>) JsonParser.parseDocument(body);
    }

    boolean isSuccess() {
        return status < 300;
    }

    HostResponse checkStatus() {
        if (!isSuccess()) {
            throw new HostRefusedException(status, parseBody().get("errorMessage"));
        }
        return this;
    }
}
