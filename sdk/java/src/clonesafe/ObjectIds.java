package clonesafe;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Replaces the node ID and the counter of MongoDB's {@code ObjectId}. They are static and final, so the JVM's flags
 * exclude that class from compilation, which would copy them.
 */
final class ObjectIds {
    static final String CLASS_NAME = "org.bson.types.ObjectId";

    private static final int NODE_ID_LENGTH = 5;

    /** The bytes of a field, in little-endian order, that hold a part of the node ID. */
    private record NodePart(Class<?> type, int start, int end) {}

    private static final Map<String, NodePart> NODE_PARTS = Map.of(
            "MACHINE_IDENTIFIER", new NodePart(int.class, 0, 3),
            "PROCESS_IDENTIFIER", new NodePart(short.class, 0, 2),
            "RANDOM_VALUE1", new NodePart(int.class, 0, 3),
            "RANDOM_VALUE2", new NodePart(short.class, 0, 2),
            "RANDOM_VALUE", new NodePart(long.class, 3, 8));

    /** The target of {@link #warmUp}. */
    private static byte sampleByte;

    final Class<?> type;

    private final Object unsafe;
    private final Method getObject;
    private final long sampleOffset;
    private final Method putByte;
    private final List<Long> nodeOffsets = new ArrayList<>();
    private long counterOffset;

    /** Does not initialize {@code type}. */
    ObjectIds(Class<?> type, Object unsafe) throws ReflectiveOperationException {
        this.type = type;
        this.unsafe = unsafe;
        getObject = ProcessIdentity.findUnsafeMethod(unsafe, "getReference", Object.class, long.class);
        putByte = ProcessIdentity.findUnsafeMethod(unsafe, "putByte", Object.class, long.class, byte.class);
        Method getOffset = ProcessIdentity.findUnsafeMethod(unsafe, "staticFieldOffset", Field.class);
        sampleOffset = (long) getOffset.invoke(unsafe, ObjectIds.class.getDeclaredField("sampleByte"));
        for (Field field : type.getDeclaredFields()) {
            NodePart part = NODE_PARTS.get(field.getName());
            if (!Modifier.isStatic(field.getModifiers())) {
                continue;
            } else if (part != null && part.type() == field.getType()) {
                long offset = (long) getOffset.invoke(unsafe, field);
                for (int index = part.start(); index < part.end(); index++) {
                    nodeOffsets.add(offset + index);
                }
            } else if (field.getName().equals("NEXT_COUNTER") && field.getType() == AtomicInteger.class) {
                counterOffset = (long) getOffset.invoke(unsafe, field);
            }
        }
    }

    boolean hasKnownLayout() {
        return nodeOffsets.size() == NODE_ID_LENGTH && counterOffset != 0;
    }

    /** Links the reflective calls, which could otherwise wait for a lock of a suspended thread. */
    void warmUp() throws ReflectiveOperationException {
        putByte.invoke(unsafe, ObjectIds.class, sampleOffset, sampleByte);
        getObject.invoke(unsafe, type, counterOffset);
    }

    /** {@link #type} must be initialized, and have a known layout. HotSpot keeps its static fields in that object. */
    void reseedState() throws ReflectiveOperationException {
        ByteBuffer seeds = ByteBuffer.wrap(Clonesafe.generateBytes(NODE_ID_LENGTH + Integer.BYTES));
        for (long offset : nodeOffsets) {
            putByte.invoke(unsafe, type, offset, seeds.get());
        }
        ((AtomicInteger) getObject.invoke(unsafe, type, counterOffset)).set(seeds.getInt());
    }
}
