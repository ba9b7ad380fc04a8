package clonesafe;

/** The identity of a worker, or of the initializing process before the checkpoint. */
public record Identity(long generation, String workerId) {}
