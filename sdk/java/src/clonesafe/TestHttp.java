package clonesafe;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The events of HTTP routes in a unit test, and a real host's rule for their statuses. */
final class TestHttp {
    /** An event is an HTTP request if it has all members of one element. */
    private static final List<List<String>> HTTP_EVENT_MEMBERS = List.of(
            List.of("httpMethod"),
            List.of("requestContext/httpMethod"),
            List.of("requestContext/elb"),
            List.of("requestContext/http"),
            List.of("rawPath"),
            List.of("requestContext/connectionId"),
            List.of("method", "raw_path"),
            List.of("method", "path"),
            List.of("method", "requestPath"),
            List.of("Records/0/cf"));
    private static final List<String> STATUS_MEMBERS = List.of("statusCode", "response/httpStatusCode", "status");
    private static final Object MISSING = new Object();

    private TestHttp() {}

    /** Returns the status of {@code response} if it must not commit. */
    static Optional<Integer> findErrorStatus(Object event, Object response, Set<Integer> commitStatuses) {
        boolean isHttp = HTTP_EVENT_MEMBERS.stream()
                .anyMatch(paths -> paths.stream().allMatch(path -> findMember(event, path) != MISSING));
        return STATUS_MEMBERS.stream()
                .map(path -> String.valueOf(findMember(response, path)).split("[ .]", 2)[0])
                .filter(text -> text.matches("\\d{1,9}"))
                .map(Integer::valueOf)
                .findFirst()
                .filter(status -> isHttp && status >= 400 && status < 600)
                .filter(status -> commitStatuses == null ? status >= 500 : !commitStatuses.contains(status));
    }

    private static Object findMember(Object document, String path) {
        Object value = document;
        for (String name : path.split("/")) {
            if (value instanceof List<?> elements && !elements.isEmpty() && name.equals("0")) {
                value = elements.get(0);
            } else {
                value = value instanceof Map<?, ?> members && members.containsKey(name) ? members.get(name) : MISSING;
            }
        }
        return value;
    }

    static Map<String, Object> createEvent(String route, Map<String, String> headers, String body, String caller) {
        if (!route.matches("[A-Z]+ /\\S*")) {
            throw new IllegalArgumentException("route is " + route + ", expected a form such as POST /payments");
        }
        String[] words = route.split(" ");
        URI target = URI.create("http://localhost" + words[1]);
        Map<String, Object> context = new HashMap<>(Map.of("stage", "$default", "http", Map.of(
                "method", words[0], "path", target.getRawPath(), "protocol", "HTTP/1.1", "sourceIp", "127.0.0.1")));
        if (caller != null) {
            context.put("authorizer", Map.of("iam", Map.of("userId", caller)));
        }
        Map<String, String> eventHeaders = new HashMap<>(Map.of("host", "localhost"));
        Map<String, Object> event = new HashMap<>(Map.of("version", "2.0", "routeKey", "$default",
                "rawPath", target.getRawPath(), "rawQueryString", "", "headers", eventHeaders,
                "isBase64Encoded", false, "requestContext", context));
        if (target.getRawQuery() != null) {
            event.put("rawQueryString", target.getRawQuery());
            event.put("queryStringParameters", parseQuery(target.getRawQuery()));
        }
        if (body != null) {
            event.put("body", body);
            eventHeaders.put("content-type", "application/json");
        }
        headers.forEach((name, value) -> eventHeaders.put(name.toLowerCase(Locale.ROOT), value));
        return event;
    }

    private static Map<String, String> parseQuery(String query) {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter : query.split("&")) {
            String[] parts = parameter.split("=", 2);
            String value = parts.length < 2 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8);
            String name = URLDecoder.decode(parts[0], StandardCharsets.UTF_8);
            parameters.merge(name, value, (first, second) -> first + "," + second);
        }
        return parameters;
    }
}
