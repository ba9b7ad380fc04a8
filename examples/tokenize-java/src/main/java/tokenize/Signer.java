package tokenize;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;

/** ECDSA P-256 signatures with the key in {@code SIGNING_KEY_PEM}, or else the demonstration key. */
final class Signer {
    /** The length of a P-256 key in PKCS #8 that ends with its public key, as OpenSSL writes it. */
    private static final int DOCUMENT_LENGTH = 138;

    private static final int PUBLIC_KEY_LENGTH = 65;

    private final Signature signature = Signature.getInstance("SHA256withECDSAinP1363Format");
    private final byte[] publicKey;

    Signer() throws IOException, GeneralSecurityException {
        String pem = System.getenv("SIGNING_KEY_PEM");
        String[] sections = (pem == null ? Files.readString(Path.of("demonstration-key.pem")) : pem).split("-----");
        byte[] document = Base64.getMimeDecoder().decode(sections.length > 2 ? sections[2] : "");
        if (document.length != DOCUMENT_LENGTH) {
            throw new IllegalArgumentException("SIGNING_KEY_PEM must hold an unencrypted P-256 key in PEM format");
        }
        signature.initSign(KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(document)));
        publicKey = Arrays.copyOfRange(document, DOCUMENT_LENGTH - PUBLIC_KEY_LENGTH, DOCUMENT_LENGTH);
    }

    /** Returns {@code r} followed by {@code s}. */
    byte[] signMessage(byte[] message) throws GeneralSecurityException {
        signature.update(message);
        return signature.sign();
    }

    byte[] getPublicKey() {
        return publicKey.clone();
    }
}
