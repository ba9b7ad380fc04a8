package clonesafe.crac;

/** The interface of the proxies that {@code org.crac} registers. */
public interface Resource {
    void beforeCheckpoint(Context context) throws Exception;

    void afterRestore(Context context) throws Exception;
}
