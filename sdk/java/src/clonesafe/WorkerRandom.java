package clonesafe;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The SDK's generator: SHA-256 of the generation, the host's entropy and a counter. It is
 * cryptographically secure, thread-safe, and safe to store in the image.
 */
public final class WorkerRandom implements RandomGenerator {
    private static final AtomicLong BLOCK_COUNTER = new AtomicLong();

    /** Each call uses a clone, because the provider lookup takes locks. */
    private static final MessageDigest DIGEST;

    static {
        try {
            DIGEST = MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException(error);
        }
    }

    @Override
    public long nextLong() {
        return ByteBuffer.wrap(Clonesafe.generateBytes(Long.BYTES)).getLong();
    }

    @Override
    public void nextBytes(byte[] bytes) {
        fillBytes(bytes);
    }

    static void fillBytes(byte[] bytes) {
        long generation = GenerationPage.readGeneration();
        if (generation == 0) {
            new SecureRandom().nextBytes(bytes);
            return;
        }
        MessageDigest digest = cloneDigest();
        ByteBuffer input = ByteBuffer.allocate(GenerationPage.KEY_LENGTH + Long.BYTES);
        GenerationPage.readKey(input.array());
        for (int offset = 0; offset < bytes.length; offset += digest.getDigestLength()) {
            input.putLong(GenerationPage.KEY_LENGTH, BLOCK_COUNTER.getAndIncrement());
            byte[] block = digest.digest(input.array());
            System.arraycopy(block, 0, bytes, offset, Math.min(block.length, bytes.length - offset));
        }
        // Every clone finishes a call that the checkpoint interrupted with the image's key.
        if (GenerationPage.readGeneration() != generation) {
            fillBytes(bytes);
        }
    }

    private static MessageDigest cloneDigest() {
        try {
            return (MessageDigest) DIGEST.clone();
        } catch (CloneNotSupportedException error) {
            throw new IllegalStateException(error);
        }
    }
}
