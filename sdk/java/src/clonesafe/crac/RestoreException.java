package clonesafe.crac;

/** {@code org.crac} requires this class. See {@link Core}. */
public final class RestoreException extends Exception {
    private static final long serialVersionUID = 1;
}
