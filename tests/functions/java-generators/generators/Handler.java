package generators;

import clonesafe.Clonesafe;
import clonesafe.WorkerRandom;
import java.lang.reflect.Field;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.rmi.server.UID;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Security;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGeneratorFactory;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.prng.DigestRandomGenerator;
import org.bouncycastle.crypto.prng.SP800SecureRandomBuilder;

/** Returns one value of each generator. Initialization has used all of them. */
public final class Handler {
    private final Map<String, Callable<Object>> rows = new TreeMap<>();
    private final Map<String, String> earlyValues = Collections.synchronizedMap(new TreeMap<>());
    private final Random exempt = Clonesafe.exemptFromReseeding(new Random(1));

    public Handler() throws Exception {
        addPlainGenerators();
        addSecureGenerators();
        addOtherThreads();
        rows.put("sdk_id", Clonesafe::generateId);
        rows.put("sdk_nonce", () -> new BigInteger(Clonesafe.generateNonce()));
        rows.put("sdk_random", new WorkerRandom()::nextLong);
        for (Callable<Object> row : rows.values()) {
            row.call();
        }
        // The runtime must not depend on a first use before the checkpoint.
        rows.put("unused_drbg", SecureRandom.getInstance("DRBG")::nextLong);
        rows.put("unused_sha1prng", SecureRandom.getInstance("SHA1PRNG")::nextLong);
        rows.put("polling_thread", startPollingThread()::get);
        Random hookGenerator = new Random();
        Clonesafe.registerAfterRestore(() -> earlyValues.put("hook", "" + hookGenerator.nextLong()));
        extendNativeBuffers();
        if (System.getenv("SKIP_RESEEDING") != null) {
            ((Map<?, ?>) findField(Class.forName("clonesafe.Reseeder"), "STATE_FIELDS").get(null)).clear();
        }
    }

    private void addPlainGenerators() {
        rows.put("math_random", Math::random);
        rows.put("strict_math_random", StrictMath::random);
        rows.put("gaussian", new Random()::nextGaussian);
        rows.put("subclass", new Random() {}::nextLong);
        rows.put("stream", new Random().longs().iterator()::next);
        rows.put("thread_local", () -> ThreadLocalRandom.current().nextLong());
        rows.put("rmi_uid", UID::new);
        SplittableRandom parent = new SplittableRandom();
        rows.put("split", () -> parent.split().nextLong());
        rows.put("shuffle", () -> {
            List<String> letters = Arrays.asList("abcdefghijklmnopqrstuvwxyz".split(""));
            Collections.shuffle(letters);
            return letters;
        });
        RandomGeneratorFactory.all().forEach(factory -> {
            rows.put("stored_" + factory.name(), factory.create()::nextLong);
            rows.put("new_" + factory.name(), () -> factory.create().nextLong());
        });
    }

    private void addSecureGenerators() throws GeneralSecurityException {
        for (String algorithm : Security.getAlgorithms("SecureRandom")) {
            rows.put("stored_" + algorithm, SecureRandom.getInstance(algorithm)::nextLong);
            rows.put("new_" + algorithm, () -> SecureRandom.getInstance(algorithm).nextLong());
        }
        for (String mechanism : List.of("CTR_DRBG", "HMAC_DRBG", "Hash_DRBG")) {
            Security.setProperty("securerandom.drbg.config", mechanism);
            rows.put(mechanism, SecureRandom.getInstance("DRBG")::nextLong);
        }
        rows.put("uuid", UUID::randomUUID);
        KeyPairGenerator keyPairs = KeyPairGenerator.getInstance("EC");
        rows.put("key_pair", () -> new BigInteger(keyPairs.generateKeyPair().getPublic().getEncoded()));
        rows.put("temporary_file", () -> {
            Path path = Files.createTempFile("", "");
            Files.delete(path);
            return path;
        });
        SP800SecureRandomBuilder builder = new SP800SecureRandomBuilder();
        rows.put("bouncy_castle_ctr", builder.buildCTR(new AESEngine(), 256, null, false)::nextLong);
        rows.put("bouncy_castle_hash", builder.buildHash(new SHA256Digest(), null, false)::nextLong);
        rows.put("bouncy_castle_hmac", builder.buildHMAC(new HMac(new SHA256Digest()), null, false)::nextLong);
        DigestRandomGenerator digestGenerator = new DigestRandomGenerator(new SHA256Digest());
        rows.put("bouncy_castle_digest", () -> {
            byte[] bytes = new byte[8];
            digestGenerator.nextBytes(bytes);
            return new BigInteger(bytes);
        });
    }

    private void addOtherThreads() {
        ExecutorService pool = Executors.newSingleThreadExecutor();
        Callable<Long> drawValue = () -> ThreadLocalRandom.current().nextLong();
        ThreadLocal<Random> local = ThreadLocal.withInitial(Random::new);
        rows.put("pool_thread", () -> pool.submit(drawValue).get());
        rows.put("pool_thread_local", () -> pool.submit(() -> local.get().nextLong()).get());
        rows.put("new_thread", () -> Executors.newSingleThreadExecutor().submit(drawValue).get());
    }

    /**
     * The thread creates generators until the checkpoint, has them only on its stack, and uses the
     * last one as soon as it runs in a worker.
     */
    private CompletableFuture<Long> startPollingThread() {
        long imageGeneration = Clonesafe.getIdentity().generation();
        CompletableFuture<Long> value = new CompletableFuture<>();
        new Thread(() -> {
            Random previous = new Random(1);
            Random next = previous;
            while (Clonesafe.getIdentity().generation() == imageGeneration && earlyValues.isEmpty()) {
                previous = next;
                LockSupport.parkNanos(1_000_000);
                next = new Random(1);
            }
            value.complete(previous.nextLong());
        }).start();
        return value;
    }

    /** NativePRNG keeps its buffer for 100 ms of wall time. This stands for a host whose clock is behind. */
    private static void extendNativeBuffers() throws ReflectiveOperationException {
        for (String suffix : List.of("", "$Blocking", "$NonBlocking")) {
            Object source = findField(Class.forName("sun.security.provider.NativePRNG" + suffix), "INSTANCE").get(null);
            findField(source.getClass(), "lastRead").setLong(source, Long.MAX_VALUE);
            findField(source.getClass(), "nextBuffer").set(source, Clonesafe.generateBytes(4096));
            findField(source.getClass(), "buffered").setInt(source, 4096);
        }
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    public Map<String, String> handleRequest(Map<String, Object> event) throws Exception {
        Map<String, String> values = new TreeMap<>();
        if (event.containsKey("generators")) {
            values.putAll(earlyValues);
            values.put("exempt", "" + exempt.nextInt());
            for (Map.Entry<String, Callable<Object>> row : rows.entrySet()) {
                values.put(row.getKey(), row.getValue().call().toString());
            }
        }
        return values;
    }
}
