package clonesafe;

/** One version of a secret. {@code toString} does not show its value. */
public final class Secret {
    private final String value;
    private final long version;

    Secret(String value, long version) {
        this.value = value;
        this.version = version;
    }

    public String exposeSecret() {
        return value;
    }

    public long getVersion() {
        return version;
    }
}
