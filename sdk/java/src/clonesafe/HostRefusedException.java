package clonesafe;

/** The host answered a call with an HTTP error. */
public final class HostRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    HostRefusedException(int status, Object message) {
        super("the host refused the call with status " + status + ": " + message);
        this.status = status;
    }

    public int getStatus() {
        return status;
    }
}
