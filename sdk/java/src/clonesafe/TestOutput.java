package clonesafe;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A real cluster's rules for the outputs that commit, in a unit test. */
final class TestOutput {
    /** An event is an HTTP request if it has all members of one element. */
    private static final List<String> HTTP_EVENT_MEMBERS = List.of(
            "httpMethod",
            "requestContext/httpMethod",
            "requestContext/elb",
            "requestContext/http",
            "rawPath",
            "requestContext/connectionId",
            "method raw_path",
            "method path",
            "method requestPath",
            "Records/0/cf");

    private static final List<String> STATUS_MEMBERS = List.of("statusCode", "response/httpStatusCode", "status");
    private static final Pattern STATUS = Pattern.compile("(\\d{1,9})([ .]|$)");

    private TestOutput() {}

    /** Returns the status of {@code response} if it must not commit, and otherwise null. */
    static Integer findErrorStatus(Object event, Object response, Set<Integer> commitStatuses) {
        boolean isHttp = HTTP_EVENT_MEMBERS.stream()
                .anyMatch(paths -> Arrays.stream(paths.split(" ")).allMatch(path -> findMember(event, path) != null));
        for (String path : findMember(event, "rawPath") == null ? STATUS_MEMBERS : STATUS_MEMBERS.subList(0, 1)) {
            Matcher matcher = STATUS.matcher(String.valueOf(findMember(response, path)));
            if (matcher.lookingAt()) {
                int status = Integer.parseInt(matcher.group(1));
                boolean isError = status == 307 || status == 308 || status >= 400 && status < 600;
                return isHttp && isError && !commitStatuses.contains(status) ? status : null;
            }
        }
        return null;
    }

    /** Throws if {@code value} has text that PostgreSQL's {@code jsonb} cannot store. */
    static void checkEntryText(Object value) {
        if (value instanceof Map<?, ?> members) {
            members.keySet().forEach(TestOutput::checkEntryText);
            members.values().forEach(TestOutput::checkEntryText);
        } else if (value instanceof List<?> elements) {
            elements.forEach(TestOutput::checkEntryText);
        } else if (value instanceof String text
                && text.codePoints().anyMatch(code -> code == 0 || Character.getType(code) == Character.SURROGATE)) {
            throw new IllegalArgumentException("an entry cannot have U+0000 or an unpaired surrogate");
        }
    }

    private static Object findMember(Object document, String path) {
        Object value = document;
        for (String name : path.split("/")) {
            if (value instanceof List<?> elements && name.equals("0") && !elements.isEmpty()) {
                value = elements.get(0);
            } else {
                value = value instanceof Map<?, ?> members ? members.get(name) : null;
            }
        }
        return value;
    }
}
