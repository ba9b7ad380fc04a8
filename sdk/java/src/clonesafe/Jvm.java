package clonesafe;

import java.lang.reflect.AccessibleObject;
import java.nio.ByteBuffer;

/** Operations on HotSpot that have no Java API. {@code native/lib.rs} implements them. */
final class Jvm {
    static {
        System.load("/var/runtime/libclonesafe.so");
    }

    private Jvm() {}

    /** Returns each instance of {@code types} and their subclasses, or null if JVMTI fails. */
    static native Object[] findInstances(Class<?>[] types);

    /** Returns the handle for {@link #setSuspended}, or 0 if a debugger has the capability. */
    static native long createSuspender();

    /** Returns false if {@code thread} has terminated. */
    static native boolean setSuspended(long suspender, Thread thread, boolean isSuspended);

    /** Like {@code setAccessible}, but without opening the member's package to the function. */
    static native void makeAccessible(AccessibleObject member);

    static native long getProcessCpuMicros();

    /** Returns 4 bytes at the address of a flag's value, or null if this JVM has no such flag. */
    static native ByteBuffer mapFlag(String name);
}
