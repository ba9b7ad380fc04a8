package tokenize;

import clonesafe.Clonesafe;
import clonesafe.Context;
import clonesafe.Identity;
import clonesafe.Ledger;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Tokenizes a card payment: scores it, signs a new token and records it in the ledger. */
public final class Tokenizer {
    private static final int WARM_UP_COUNT = 200;
    private static final HexFormat HEX = HexFormat.of();

    // Built once, and part of the image.
    private final FraudModel model = FraudModel.computeFromEnvironment();
    private final Signer signer = new Signer();
    private final Ledger ledger = new Ledger();

    public Tokenizer() throws IOException, GeneralSecurityException {
        Clonesafe.registerBeforeCheckpoint(this::warmUpLibraries);
    }

    /** Loads and compiles the request's code once, instead of in every worker. */
    private void warmUpLibraries() throws GeneralSecurityException {
        Map<String, Object> event = Map.of(
                "pan", "4111111111111111", "expiry", "12/99", "amount_minor", 1, "currency", "EUR", "merchant_id", "m");
        for (int index = 0; index < WARM_UP_COUNT; index++) {
            Payment payment = Payment.parseEvent(new LinkedHashMap<>(event));
            createEntries(payment, createReceipt(payment));
        }
    }

    public Map<String, Object> tokenizePayment(Map<String, Object> event, Context context)
            throws GeneralSecurityException {
        Payment payment = Payment.parseEvent(event);
        Map<String, Object> receipt = createReceipt(payment);
        ledger.stageEntries(context, createEntries(payment, receipt));
        return receipt;
    }

    private Map<String, Object> createReceipt(Payment payment) throws GeneralSecurityException {
        String token = "tok_" + Clonesafe.generateId();
        byte[] libraryRandom = new byte[16];
        ThreadLocalRandom.current().nextBytes(libraryRandom);
        Identity identity = Clonesafe.getIdentity();
        return Map.of(
                "payment_id", "pay_" + Clonesafe.generateId(),
                "token", token,
                "nonce", HEX.formatHex(Clonesafe.generateNonce()),
                "random", HEX.formatHex(Clonesafe.generateBytes(16)),
                "library_random", HEX.formatHex(libraryRandom),
                "signature", HEX.formatHex(signer.signMessage(token.getBytes(StandardCharsets.US_ASCII))),
                "public_key", HEX.formatHex(signer.getPublicKey()),
                "fraud_score", model.scorePayment(payment),
                "worker_id", identity.workerId(),
                "generation", Long.toString(identity.generation()));
    }

    private static List<Map<String, Object>> createEntries(Payment payment, Map<String, Object> receipt) {
        Object id = receipt.get("payment_id");
        long amount = payment.amountMinor();
        return List.of(
                Map.of("payment_id", id, "account", "card:" + receipt.get("token"), "amount_minor", -amount),
                Map.of("payment_id", id, "account", "merchant:" + payment.merchantId(), "amount_minor", amount));
    }
}
