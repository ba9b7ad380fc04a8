package clonesafe;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;

/** The page that the host rewrites before a worker's first instruction. See docs/reference/guest-protocol.md. */
final class GenerationPage {
    /** The length of the generation and the host's entropy, which follows it. */
    static final int KEY_LENGTH = 40;

    private static final int PAGE_SIZE = 4096;
    private static final int LAYOUT_VERSION = 1;
    private static final int VERSION_OFFSET = 4;
    private static final int GENERATION_OFFSET = 8;
    private static final int WORKER_ID_LENGTH_OFFSET = 48;
    private static final int WORKER_ID_OFFSET = 64;
    private static final int PID_OFFSET = 256;

    /** Volatile, so that the compiler reuses no earlier read of the contents. */
    private static volatile ByteBuffer page;

    private GenerationPage() {}

    static void mapPage(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            page = channel.map(FileChannel.MapMode.READ_ONLY, 0, PAGE_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        }
        int version = page.getInt(VERSION_OFFSET);
        if (version != LAYOUT_VERSION) {
            throw new IOException(path + " has layout version " + version + ", expected " + LAYOUT_VERSION);
        }
    }

    static void createTestPage(long generation) {
        byte[] workerId = "w-%016x".formatted(generation).getBytes(StandardCharsets.US_ASCII);
        byte[] content = new byte[PAGE_SIZE];
        new SecureRandom().nextBytes(content);
        page = ByteBuffer.wrap(content)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(GENERATION_OFFSET, generation)
                .putInt(WORKER_ID_LENGTH_OFFSET, workerId.length)
                .put(WORKER_ID_OFFSET, workerId);
    }

    /** Returns 0 outside a worker, as in a unit test. */
    static long readGeneration() {
        return page == null ? 0 : page.getLong(GENERATION_OFFSET);
    }

    static long requireGeneration() {
        if (page == null) {
            throw new IllegalStateException("this process has no generation: it needs runtime = \"java\"");
        }
        return readGeneration();
    }

    /** Returns 0 during initialization. */
    static int readProcessId() {
        return page.getInt(PID_OFFSET);
    }

    static void readKey(byte[] destination) {
        page.get(GENERATION_OFFSET, destination, 0, KEY_LENGTH);
    }

    static Identity readIdentity() {
        long generation = requireGeneration();
        byte[] workerId = new byte[page.getInt(WORKER_ID_LENGTH_OFFSET)];
        page.get(WORKER_ID_OFFSET, workerId);
        return new Identity(generation, new String(workerId, StandardCharsets.US_ASCII));
    }
}
