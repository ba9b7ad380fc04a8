package heap;

import java.util.ArrayList;
import java.util.List;

/** Collects garbage in a worker whose image has 128 MiB of small objects. */
public final class Handler {
    private final List<Object> objects = new ArrayList<>();

    public Handler() {
        while (objects.size() < 1 << 20) {
            objects.add(new long[14]);
        }
    }

    public int collectGarbage() throws InterruptedException {
        objects.set(0, null);
        System.gc();
        // A host without cgroups polls the worker's memory.
        Thread.sleep(200);
        return objects.size();
    }
}
