package clonesafe;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Overwrites the state of each generator on the heap with random bytes.
 *
 * <p>It writes the fields, because most generators have no method that replaces their state, and
 * those methods take locks that a suspended thread may hold.
 */
final class Reseeder {
    /**
     * The fields that hold state or buffered output, by class. A boolean marks a buffered value as
     * valid, and is cleared. The static {@code AtomicLong} of a class, which seeds its new
     * instances, is overwritten without being listed.
     */
    private static final Map<String, String> STATE_FIELDS = new HashMap<>();

    /** The low half of a time-based UUID: its variant, clock sequence and node. */
    private static final String UUID_NODE_FIELD = "_uuidL2";

    private static final long UUID_VARIANT_AND_MULTICAST_BITS = 0x8000_0100_0000_0000L;

    private static final Set<Class<?>> STATE_TYPES =
            Set.of(Long.class, Integer.class, Boolean.class, AtomicLong.class, byte[].class, long[].class);

    private static final Set<Object> EXEMPT_OBJECTS = Collections.newSetFromMap(new IdentityHashMap<>());

    static {
        STATE_FIELDS.put("java.lang.Thread", "threadLocalRandomSeed");
        STATE_FIELDS.put("java.rmi.server.UID", "hostUnique");
        STATE_FIELDS.put("java.util.Random", "seed haveNextNextGaussian");
        STATE_FIELDS.put("java.util.SplittableRandom", "seed");
        STATE_FIELDS.put("java.util.concurrent.ThreadLocalRandom", "seeder");
        STATE_FIELDS.put("sun.security.provider.CtrDrbg", "v k");
        STATE_FIELDS.put("sun.security.provider.HashDrbg", "v c");
        STATE_FIELDS.put("sun.security.provider.HmacDrbg", "v k");
        STATE_FIELDS.put("sun.security.provider.NativePRNG$RandomIO", "nextBuffer");
        STATE_FIELDS.put("sun.security.provider.SecureRandom", "state remainder");
        // Java 23 moved these classes.
        for (String prefix : List.of("jdk.random.", "jdk.internal.random.")) {
            STATE_FIELDS.put(prefix + "L32X64MixRandom", "s x0 x1");
            STATE_FIELDS.put(prefix + "L64X128MixRandom", "s x0 x1");
            STATE_FIELDS.put(prefix + "L64X128StarStarRandom", "s x0 x1");
            STATE_FIELDS.put(prefix + "L64X256MixRandom", "s x0 x1 x2 x3");
            STATE_FIELDS.put(prefix + "L64X1024MixRandom", "s x");
            STATE_FIELDS.put(prefix + "L128X128MixRandom", "sh sl x0 x1");
            STATE_FIELDS.put(prefix + "L128X256MixRandom", "sh sl x0 x1 x2 x3");
            STATE_FIELDS.put(prefix + "L128X1024MixRandom", "sh sl x");
            STATE_FIELDS.put(prefix + "Xoroshiro128PlusPlus", "x0 x1");
            STATE_FIELDS.put(prefix + "Xoshiro256PlusPlus", "x0 x1 x2 x3");
        }
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.DigestRandomGenerator", "seed state");
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.ReversedWindowGenerator", "window");
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.X931RNG", "V");
        STATE_FIELDS.put("com.fasterxml.uuid.impl.TimeBasedGenerator", UUID_NODE_FIELD);
        STATE_FIELDS.put("com.fasterxml.uuid.impl.TimeBasedReorderedGenerator", UUID_NODE_FIELD);
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.drbg.CTRSP800DRBG", "_V _Key");
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.drbg.HashSP800DRBG", "_V _C");
        STATE_FIELDS.put("org.bouncycastle.crypto.prng.drbg.HMacSP800DRBG", "_V _K");
    }

    /** {@code owner} is null for a static field. */
    private record Target(Object owner, Field field) {}

    /** Has a field of each type that holds state. */
    private static final class Sample {
        private long longState;
        private int intState;
        private boolean flag;
        private final AtomicLong atomicState = new AtomicLong();
        private final byte[] bytes = new byte[32];
        private final long[] words = new long[4];
    }

    private final Target[] sampleTargets = Arrays.stream(Sample.class.getDeclaredFields())
            .map(field -> new Target(new Sample(), field))
            .toArray(Target[]::new);
    private final Map<Class<?>, List<Field>> instanceFields = new HashMap<>();
    private final List<Target> staticTargets = new ArrayList<>();
    private Target[] targets = {};

    /** Fails if a known class lacks a listed field, so that no generator is silently skipped. */
    Reseeder() {
        STATE_FIELDS.forEach((className, fieldNames) -> {
            try {
                addClass(Class.forName(className), fieldNames.split(" "));
            } catch (ClassNotFoundException expected) {
                // The function has no instance of a class that is not installed.
            } catch (NoSuchFieldException error) {
                throw new IllegalStateException("cannot reseed this version of " + className, error);
            }
        });
    }

    static boolean isGeneratorClass(String className) {
        return STATE_FIELDS.containsKey(className) && !className.equals(Thread.class.getName());
    }

    static synchronized void exemptGenerator(RandomGenerator generator) {
        if (generator instanceof SecureRandom || generator instanceof ThreadLocalRandom) {
            throw new IllegalArgumentException(
                    "generator is a " + generator.getClass().getName() + ", which is always reseeded");
        }
        EXEMPT_OBJECTS.add(generator);
    }

    private void addClass(Class<?> type, String[] fieldNames) throws NoSuchFieldException {
        Set<Field> fields = new HashSet<>();
        for (String name : fieldNames) {
            fields.add(type.getDeclaredField(name));
        }
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers()) && field.getType() == AtomicLong.class) {
                fields.add(field);
            }
        }
        for (Field field : fields) {
            Jvm.makeAccessible(field);
            if (Modifier.isStatic(field.getModifiers())) {
                staticTargets.add(new Target(null, field));
            } else {
                instanceFields.computeIfAbsent(type, key -> new ArrayList<>()).add(field);
            }
        }
    }

    void scanHeap() {
        Object[] instances = Jvm.findInstances(instanceFields.keySet().toArray(new Class<?>[0]));
        if (instances == null) {
            throw new IllegalStateException("cannot scan the heap for generators: this JVM lacks JVMTI");
        }
        List<Target> found = new ArrayList<>(staticTargets);
        for (Object instance : instances) {
            for (Map.Entry<Class<?>, List<Field>> entry : instanceFields.entrySet()) {
                if (entry.getKey().isInstance(instance) && !EXEMPT_OBJECTS.contains(instance)) {
                    for (Field field : entry.getValue()) {
                        found.add(new Target(instance, field));
                    }
                }
            }
        }
        targets = found.toArray(new Target[0]);
    }

    /**
     * Runs the code of {@link #reseedGenerators} without changing a generator, because a thread of the
     * initialization may be using one. Fails if a generator cannot be reseeded.
     */
    void warmUp() throws IllegalAccessException {
        for (Target target : targets) {
            Object state = target.field.get(target.owner);
            if (state != null && !STATE_TYPES.contains(state.getClass())) {
                throw new IllegalStateException("cannot reseed " + target.field);
            }
        }
        overwriteTargets(sampleTargets);
    }

    void reseedGenerators() throws IllegalAccessException {
        overwriteTargets(targets);
    }

    private static void overwriteTargets(Target[] targets) throws IllegalAccessException {
        ByteBuffer seeds = ByteBuffer.wrap(Clonesafe.generateBytes(Long.BYTES * targets.length));
        for (Target target : targets) {
            overwriteField(target.owner, target.field, seeds.getLong());
        }
    }

    /** A null array belongs to a generator that takes its seed from another one on first use. */
    private static void overwriteField(Object owner, Field field, long seed) throws IllegalAccessException {
        Class<?> type = field.getType();
        if (type == long.class) {
            boolean isUuidNode = field.getName().equals(UUID_NODE_FIELD);
            field.setLong(owner, isUuidNode ? seed >>> 2 | UUID_VARIANT_AND_MULTICAST_BITS : seed);
        } else if (type == int.class) {
            field.setInt(owner, (int) seed);
        } else if (type == boolean.class) {
            field.setBoolean(owner, false);
        } else {
            Object state = field.get(owner);
            if (state instanceof AtomicLong atomic) {
                // Random cannot deserialize a negative seed.
                atomic.set(seed >>> 1);
            } else if (state instanceof byte[] bytes) {
                WorkerRandom.fillBytes(bytes);
            } else if (state instanceof long[] words) {
                ByteBuffer.wrap(Clonesafe.generateBytes(Long.BYTES * words.length)).asLongBuffer().get(words);
            } else if (state != null) {
                throw new IllegalStateException("cannot reseed " + field);
            }
        }
    }
}
