package clonesafe;

import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** An exception of the function, in the forms that the host and the log get. */
final class Failure {
    private final Throwable error;

    Failure(Throwable thrown) {
        boolean isWrapper = thrown instanceof InvocationTargetException;
        error = isWrapper && thrown.getCause() != null ? thrown.getCause() : thrown;
    }

    byte[] encodeFunctionError() {
        return encodeError(error.getClass().getName(), Objects.toString(error.getMessage(), ""));
    }

    byte[] encodeRuntimeError(String errorType) {
        return encodeError(errorType, formatTrace(true));
    }

    /** Lists the exception and its causes, and then the frames of the last cause. */
    String formatTrace(boolean includesMessages) {
        List<Throwable> causes = new ArrayList<>();
        List<String> lines = new ArrayList<>();
        for (Throwable cause = error; cause != null && !causes.contains(cause); cause = cause.getCause()) {
            String description = includesMessages ? cause.toString() : cause.getClass().getName();
            lines.add(causes.isEmpty() ? description : "Caused by: " + description);
            causes.add(cause);
        }
        for (String frame : listFrames(causes.get(causes.size() - 1))) {
            lines.add("  at " + frame);
        }
        return String.join("\n", lines);
    }

    private byte[] encodeError(String errorType, String message) {
        return JsonWriter.encodeValue(new TreeMap<>(
                Map.of("errorType", errorType, "errorMessage", message, "stackTrace", listFrames(error))));
    }

    /** Omits the frames of the runtime and of reflection. */
    private static List<String> listFrames(Throwable cause) {
        List<String> frames = new ArrayList<>();
        for (StackTraceElement frame : cause.getStackTrace()) {
            String name = frame.getClassName();
            if (!name.startsWith("clonesafe.") && !name.startsWith("jdk.internal.reflect.")
                    && !name.startsWith("java.lang.reflect.")) {
                frames.add(frame.toString());
            }
        }
        return frames;
    }
}
