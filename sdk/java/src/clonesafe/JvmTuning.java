package clonesafe;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The settings that differ between initialization and workers. See journal/decisions/java-runtime.md. */
final class JvmTuning {
    /** Initialization compiles a method after this fraction of the usual number of calls. */
    private static final int THRESHOLD_DIVISOR = 10;

    private static final List<String> THRESHOLD_FLAGS = List.of(
            "Tier3InvocationThreshold", "Tier3MinInvocationThreshold", "Tier3CompileThreshold",
            "Tier3BackEdgeThreshold", "Tier4InvocationThreshold", "Tier4MinInvocationThreshold",
            "Tier4CompileThreshold", "Tier4BackEdgeThreshold");

    private static final int MAX_FREE_PERCENT = 60;

    /** G1 releases memory, and HikariCP fills its pool, after a delay of 100 ms. */
    private static final int IDLE_CHECK_MILLIS = 150;

    private static final int MAX_IDLE_CPU_MICROS = 3000;
    private static final int MAX_IDLE_CHECK_COUNT = 12;

    private final Map<String, Integer> workerThresholds = new HashMap<>();

    /**
     * Lowers the compilation thresholds until {@link #prepareWorkers}. No method of the image is
     * then just below its threshold, where the first request of every worker would compile it.
     */
    JvmTuning() {
        for (String name : THRESHOLD_FLAGS) {
            ByteBuffer flag = mapFlag(name);
            workerThresholds.put(name, flag.getInt(0));
            flag.putInt(0, flag.getInt(0) / THRESHOLD_DIVISOR);
        }
    }

    /** Restores the thresholds, empties the young generation, and lets background work finish. */
    void prepareWorkers() throws InterruptedException {
        workerThresholds.forEach((name, value) -> mapFlag(name).putInt(0, value));
        // The image's age would make this timer expire in every worker.
        mapFlag("GuaranteedAsyncDeflationInterval").putInt(0, 0);
        resizeHeap();
        waitUntilIdle();
    }

    /**
     * The old generation is collected at a percentage of the heap's size. This chooses the size so
     * that a worker collects after it has filled a quarter of memory_mib, however large the image is.
     */
    private static void resizeHeap() {
        long usedBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        long triggerBytes = usedBytes + ((long) Context.MEMORY_LIMIT_MIB << 20) / 4;
        boolean usesG1 = mapFlag("UseG1GC").get(0) != 0;
        int triggerPercent = usesG1 ? mapFlag("InitiatingHeapOccupancyPercent").getInt(0) : 100;
        int freePercent = (int) (100 - triggerPercent * usedBytes / triggerBytes);
        // A small heap has its initial size instead.
        freePercent = Math.min(freePercent, MAX_FREE_PERCENT);
        mapFlag("MinHeapFreeRatio").putInt(0, freePercent);
        mapFlag("MaxHeapFreeRatio").putInt(0, freePercent);
        System.gc();
        // A full collection writes to every object, which would copy the image.
        mapFlag("ExplicitGCInvokesConcurrent").put(0, (byte) (usesG1 ? 1 : 0));
    }

    /** Each worker would repeat the work that is pending at the checkpoint. */
    private static void waitUntilIdle() throws InterruptedException {
        for (int index = 0; index < MAX_IDLE_CHECK_COUNT; index++) {
            long startMicros = Jvm.getProcessCpuMicros();
            Thread.sleep(IDLE_CHECK_MILLIS);
            if (Jvm.getProcessCpuMicros() - startMicros < MAX_IDLE_CPU_MICROS) {
                return;
            }
        }
    }

    /** A write to a flag that this JVM lacks has no effect. */
    private static ByteBuffer mapFlag(String name) {
        ByteBuffer flag = Jvm.mapFlag(name);
        return flag == null ? ByteBuffer.allocate(Integer.BYTES) : flag.order(ByteOrder.nativeOrder());
    }
}
