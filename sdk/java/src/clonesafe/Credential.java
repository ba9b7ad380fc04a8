package clonesafe;

import java.util.Map;

/** A bearer token that names one generation and lasts at most 15 s. {@code toString} does not show it. */
public final class Credential {
    /** The host renews its lease, and with it each credential, about once in this period. */
    private static final long MAX_CACHE_AGE_NANOS = 1_000_000_000;

    private static volatile Credential cached;

    private final String token;
    private final long generation;
    private final long receiveTime = System.nanoTime();

    private Credential(String token, long generation) {
        this.token = token;
        this.generation = generation;
    }

    public String exposeSecret() {
        return token;
    }

    static Credential getCurrent() {
        Credential credential = cached;
        boolean isCurrent = credential != null
                && credential.generation == GenerationPage.readGeneration()
                && System.nanoTime() - credential.receiveTime < MAX_CACHE_AGE_NANOS;
        return isCurrent ? credential : fetchFromHost();
    }

    static Credential fetchFromHost() {
        long generation = GenerationPage.readGeneration();
        Map<?, ?> document = Host.sendRequest("/clonesafe/v1/credential", "", null).parseBody();
        Credential credential = new Credential((String) document.get("credential"), generation);
        cached = credential;
        return credential;
    }

    /** Caches the credential that came with {@code restore/next} or {@code invocation/next}. */
    static void acceptHeader(HostResponse response) {
        String token = response.findHeader("clonesafe-credential");
        if (token != null) {
            cached = new Credential(token, GenerationPage.readGeneration());
        }
    }
}
