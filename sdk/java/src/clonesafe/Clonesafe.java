package clonesafe;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Hooks, unique values and secrets for a clonesafe function.
 *
 * <p>The handler's class is initialized once and checkpointed. Each worker is a clone of that
 * process, and the runtime makes it distinct before any of the function's code runs again.
 */
public final class Clonesafe {
    private static final AtomicLong ID_COUNTER = new AtomicLong();
    private static final AtomicLong NONCE_COUNTER = new AtomicLong();
    private static final Pattern SECRET_NAME = Pattern.compile("[A-Za-z0-9_-]+");
    private static final String URL_NAMESPACE = "6ba7b8119dad11d180b400c04fd430c8";

    private Clonesafe() {}

    /** Runs {@code hook} once before the checkpoint. Hooks run in reverse order of registration. */
    public static void registerBeforeCheckpoint(Hook hook) {
        Hooks.addBeforeCheckpoint(hook);
    }

    /**
     * Runs {@code hook} in each worker, after reseeding and before its first request. Hooks run in
     * order of registration. If one throws, the worker terminates. In a worker whose hooks have
     * finished, {@code hook} runs at once.
     */
    public static void registerAfterRestore(Hook hook) {
        registerAfterRestore(new Throwable().getStackTrace()[1].toString(), hook);
    }

    /** Like {@link #registerAfterRestore(Hook)}, with the name that a timeout's error shows. */
    public static void registerAfterRestore(String name, Hook hook) {
        Hooks.addAfterRestore(name, hook);
    }

    /** Keeps the sequence of {@code generator}: every worker continues from the same position. */
    public static <T extends RandomGenerator> T exemptFromReseeding(T generator) {
        Reseeder.exemptGenerator(generator);
        return generator;
    }

    /**
     * Returns an ID that no other call in the cluster returns. Its 48 hex digits are the
     * generation, a counter value and 64 random bits.
     */
    public static String generateId() {
        long generation = GenerationPage.requireGeneration();
        ByteBuffer id = ByteBuffer.allocate(24).putLong(generation).putLong(ID_COUNTER.getAndIncrement());
        String text = HexFormat.of().formatHex(id.put(generateBytes(8)).array());
        // The checkpoint may have interrupted this call.
        return generation == GenerationPage.readGeneration() ? text : generateId();
    }

    /**
     * Returns 12 bytes that no other call in the cluster returns, as AES-GCM requires. The value is
     * predictable, so it is not a secret or an ECDSA nonce. A worker has 2^32 nonces.
     */
    public static byte[] generateNonce() {
        long generation = GenerationPage.requireGeneration();
        long index = NONCE_COUNTER.getAndIncrement();
        if (index >>> Integer.SIZE != 0) {
            throw new IllegalStateException("this worker has used all values of its 4-byte counter");
        }
        byte[] nonce = ByteBuffer.allocate(12).putLong(generation).putInt((int) index).array();
        return generation == GenerationPage.readGeneration() ? nonce : generateNonce();
    }

    /**
     * Returns a UUID that depends only on the function's name, the request ID and {@code label}. Send
     * it as another service's idempotency key. It is predictable, so it is not a secret.
     */
    public static String deriveId(Context context, String label) {
        String name = ("clonesafe:" + context.getFunctionName() + " " + context.getRequestId() + " ").concat(label);
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-1");
            digest.update(HexFormat.of().parseHex(URL_NAMESPACE));
            ByteBuffer hash = ByteBuffer.wrap(digest.digest(name.getBytes(StandardCharsets.UTF_8)));
            return new UUID(hash.getLong() & ~0xf000L | 0x5000L, hash.getLong() << 2 >>> 2 | 1L << 63).toString();
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    /** Returns {@code length} cryptographically secure bytes that no other worker produces. */
    public static byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        WorkerRandom.fillBytes(bytes);
        return bytes;
    }

    /** Returns the current identity. Do not store it across the checkpoint. */
    public static Identity getIdentity() {
        return GenerationPage.readIdentity();
    }

    /** Returns the current credential. Call this for each use instead of storing the result. */
    public static Credential getCredential() {
        return Credential.getCurrent();
    }

    /**
     * Returns the current version of a secret that the manifest lists. Call this for each use, so
     * that a rotation takes effect.
     */
    public static Secret getSecret(String name) {
        if (!SECRET_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("name must consist of ASCII letters, digits, hyphens and underscores");
        }
        Map<?, ?> document = Host.sendRequest("/clonesafe/v1/secrets/" + name, "", null).parseBody();
        return new Secret((String) document.get("value"), ((Number) document.get("version")).longValue());
    }
}
