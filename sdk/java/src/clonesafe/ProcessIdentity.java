package clonesafe;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The values from which libraries make IDs and seeds: the PID, identity hash codes and static node IDs. */
final class ProcessIdentity {
    /** Each keeps a node ID or a start time in a static final field. Only {@link ObjectIds} replaces one. */
    private static final List<String> ID_CLASS_NAMES =
            List.of(ObjectIds.CLASS_NAME, "org.hibernate.id.AbstractUUIDGenerator");

    /** HotSpot's {@code Thread} has the four words of its xorshift generator within this many bytes. */
    private static final int MAX_STATE_OFFSET = 1280;

    private static final int HASH_STATE_LENGTH = 16;

    private final Object unsafe = findField(Class.forName("jdk.internal.misc.Unsafe"), "theUnsafe").get(null);
    private final Method getInt = findUnsafeMethod(unsafe, "getInt", long.class);
    private final Method putInt = findUnsafeMethod(unsafe, "putInt", long.class, int.class);
    private final Method shouldBeInitialized = findUnsafeMethod(unsafe, "shouldBeInitialized", Class.class);
    private final Field nativeThreadField = findField(Thread.class, "eetop");
    private final ProcessHandle process = ProcessHandle.current();
    private final Field pidField = findField(process.getClass(), "pid");
    private final List<Class<?>> refusedClasses = new ArrayList<>();

    /** Negative under {@code -XX:hashCode}, which selects another algorithm. */
    private final int hashStateOffset = findHashStateOffset();

    private long[] hashStateAddresses = {};

    /** Null unless the function has a known version of that class. */
    private ObjectIds objectIds;

    private boolean hasObjectIdState;

    /** Loads all classes that the other methods use, because a suspended thread may hold a loader's lock. */
    ProcessIdentity() throws ReflectiveOperationException {
        for (String name : ID_CLASS_NAMES) {
            try {
                Class<?> type = Class.forName(name, false, ProcessIdentity.class.getClassLoader());
                ObjectIds candidate = name.equals(ObjectIds.CLASS_NAME) ? new ObjectIds(type, unsafe) : null;
                if (candidate != null && candidate.hasKnownLayout()) {
                    objectIds = candidate;
                } else {
                    refusedClasses.add(type);
                }
            } catch (ClassNotFoundException | LinkageError expected) {
                // The function cannot have initialized a class that it cannot load.
            }
        }
        prepareCheckpoint(List.of());
        pidField.setLong(process, process.pid());
        // Reflection generates an accessor class after 15 calls.
        for (int index = 0; index < 20; index++) {
            reseedHashCodes();
            shouldBeInitialized.invoke(unsafe, Object.class);
            if (objectIds != null) {
                objectIds.warmUp();
            }
        }
    }

    /** {@code otherThreads} are suspended. */
    void prepareCheckpoint(List<Thread> otherThreads) throws ReflectiveOperationException {
        for (Class<?> type : refusedClasses) {
            if (!(boolean) shouldBeInitialized.invoke(unsafe, type)) {
                throw new IllegalStateException("initialization has used " + type.getName() + ", whose IDs would "
                        + "repeat in other workers; first use it, and the clients that do, in an after-restore hook");
            }
        }
        hasObjectIdState = objectIds != null && !(boolean) shouldBeInitialized.invoke(unsafe, objectIds.type);
        List<Thread> threads = new ArrayList<>(otherThreads);
        threads.add(Thread.currentThread());
        hashStateAddresses = new long[hashStateOffset < 0 ? 0 : threads.size()];
        for (int index = 0; index < hashStateAddresses.length; index++) {
            long address = nativeThreadField.getLong(threads.get(index));
            hashStateAddresses[index] = address == 0 ? 0 : address + hashStateOffset;
        }
    }

    /** Call this in a worker, while the other threads are suspended. */
    void updateWorker() throws ReflectiveOperationException {
        if (GenerationPage.readProcessId() != 0) {
            pidField.setLong(process, GenerationPage.readProcessId());
        }
        reseedHashCodes();
        if (hasObjectIdState) {
            objectIds.reseedState();
        }
    }

    private void reseedHashCodes() throws ReflectiveOperationException {
        ByteBuffer seeds = ByteBuffer.wrap(Clonesafe.generateBytes(HASH_STATE_LENGTH * hashStateAddresses.length));
        for (long address : hashStateAddresses) {
            for (int offset = 0; address != 0 && offset < HASH_STATE_LENGTH; offset += Integer.BYTES) {
                putInt.invoke(unsafe, address + offset, seeds.getInt());
            }
        }
    }

    /** The state's words are the last four hash codes of its thread in some order, of which each keeps 31 bits. */
    private int findHashStateOffset() throws ReflectiveOperationException {
        long address = nativeThreadField.getLong(Thread.currentThread());
        int[] hashCodes = new int[HASH_STATE_LENGTH / Integer.BYTES];
        int[] words = new int[MAX_STATE_OFFSET / Integer.BYTES];
        // The first round links the reflective call, which computes hash codes itself.
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < hashCodes.length; index++) {
                hashCodes[index] = System.identityHashCode(new Object());
            }
            for (int index = 0; index < words.length; index++) {
                words[index] = (int) getInt.invoke(unsafe, address + Integer.BYTES * index) & Integer.MAX_VALUE;
            }
        }
        Arrays.sort(hashCodes);
        for (int index = 0; index + hashCodes.length <= words.length; index++) {
            int[] state = Arrays.copyOfRange(words, index, index + hashCodes.length);
            Arrays.sort(state);
            if (Arrays.equals(state, hashCodes)) {
                return Integer.BYTES * index;
            }
        }
        return -1;
    }

    static Method findUnsafeMethod(Object unsafe, String name, Class<?>... parameterTypes)
            throws NoSuchMethodException {
        Method method = unsafe.getClass().getDeclaredMethod(name, parameterTypes);
        Jvm.makeAccessible(method);
        return method;
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        Jvm.makeAccessible(field);
        return field;
    }
}
