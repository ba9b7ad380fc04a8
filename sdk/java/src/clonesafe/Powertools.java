package clonesafe;

/** Refuses Powertools' idempotency in a function that uses the ledger or SQL. */
final class Powertools {
    private static final String CLASS_PATH = "software/amazon/lambda/powertools/idempotency/Idempotency.class";

    /** It is an artifact of its own, so only a function that depends on it has the class. */
    private static final boolean HAS_IDEMPOTENCY = ClassLoader.getSystemResource(CLASS_PATH) != null
            && !System.getenv().getOrDefault("POWERTOOLS_IDEMPOTENCY_DISABLED", "").matches("(?i)1|true");

    private Powertools() {}

    static void forbidIdempotency() {
        if (HAS_IDEMPOTENCY) {
            throw new IllegalStateException("a function with the ledger or [sql] cannot depend on "
                    + "powertools-idempotency: its store would replay the results of executions that never "
                    + "committed. Make clients send the annotation's key as Idempotency-Key, and then remove the "
                    + "dependency");
        }
    }
}
