package clonesafe;

/** Code that runs before the checkpoint or after a restore. */
@FunctionalInterface
public interface Hook {
    void run() throws Exception;
}
