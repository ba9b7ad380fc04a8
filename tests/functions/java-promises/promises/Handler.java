package promises;

import clonesafe.Clonesafe;
import clonesafe.Context;
import clonesafe.Ledger;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The Java counterpart of ../promises. Its hook waits until the test removes or writes a file. */
public final class Handler {
    private static final File BARRIER = new File("/tmp/barrier");

    private final Socket imageSocket = new Socket("127.0.0.1", 9001);
    private final String imageCredential = Clonesafe.getCredential().exposeSecret();

    public Handler() throws IOException {
        Clonesafe.registerAfterRestore(Handler::waitAtBarrier);
    }

    private static void waitAtBarrier() throws IOException, InterruptedException {
        BARRIER.createNewFile();
        while (BARRIER.exists()) {
            if (BARRIER.length() > 0) {
                throw new IOException("failed on purpose");
            }
            Thread.sleep(10);
        }
    }

    public Map<String, Object> handleRequest(Context context) {
        System.out.println("running <" + context.getRequestId() + ">");
        String nonce = UUID.randomUUID().toString();
        new Ledger().stageEntries(context, List.of(nonce, nonce));
        String result = "sent";
        try {
            imageSocket.getOutputStream().write('G');
        } catch (IOException error) {
            result = error.getMessage();
        }
        boolean hasImageCredential = Clonesafe.getCredential().exposeSecret().equals(imageCredential);
        return Map.of("nonce", nonce, "result", result, "has_image_credential", hasImageCredential);
    }
}
