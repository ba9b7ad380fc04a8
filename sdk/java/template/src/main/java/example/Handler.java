package example;

import clonesafe.Context;
import java.util.Map;

/** A clonesafe function. It is constructed once, and every worker is a clone of the result. */
public final class Handler {
    public Map<String, Object> handleRequest(Map<String, Object> event, Context context) {
        return Map.of();
    }
}
