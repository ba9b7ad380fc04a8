package clonesafe.crac;

/**
 * The implementation that {@code org.crac} forwards to. It finds this package through the property
 * {@code org.crac.Core.Compat}, and silently ignores it unless all five classes and both methods exist.
 */
public final class Core {
    private Core() {}

    public static Context getGlobalContext() {
        return new Context();
    }

    public static void checkpointRestore() throws CheckpointException, RestoreException {
        throw new UnsupportedOperationException("only `clonesafe deploy` takes a checkpoint");
    }
}
