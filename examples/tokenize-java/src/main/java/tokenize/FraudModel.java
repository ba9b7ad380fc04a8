package tokenize;

import java.util.Objects;
import java.util.SplittableRandom;

/**
 * A logistic model over hashed features. Its weights are pseudorandom, so the scores mean nothing.
 * The heap is real: it cannot be compressed, and a score reads all over it.
 */
final class FraudModel {
    private static final int WEIGHTS_PER_MIB = 1024 * 1024 / Long.BYTES;

    private final long[] weights;
    private final int readCount;

    private FraudModel(int sizeMib, int readCount) {
        weights = new long[Math.multiplyExact(sizeMib, WEIGHTS_PER_MIB)];
        if (readCount > weights.length) {
            throw new IllegalArgumentException("MODEL_READ_COUNT must be at most " + weights.length);
        }
        SplittableRandom generator = new SplittableRandom(1);
        for (int index = 0; index < weights.length; index++) {
            weights[index] = generator.nextLong();
        }
        this.readCount = readCount;
    }

    /** Computes a model of {@code MODEL_MIB} MiB that reads {@code MODEL_READ_COUNT} weights for a score. */
    static FraudModel computeFromEnvironment() {
        return new FraudModel(readSetting("MODEL_MIB", "2048"), readSetting("MODEL_READ_COUNT", "256"));
    }

    /** Returns a score between 0 and 1, from one weight in each equal segment of the model. */
    double scorePayment(Payment payment) {
        SplittableRandom hashes = new SplittableRandom(Objects.hash(
                payment.pan(), payment.expiry(), payment.amountMinor(), payment.currency(), payment.merchantId()));
        int segmentLength = weights.length / readCount;
        double sum = 0;
        for (int segmentIndex = 0; segmentIndex < readCount; segmentIndex++) {
            sum += weights[segmentIndex * segmentLength + hashes.nextInt(segmentLength)] / (double) Long.MAX_VALUE;
        }
        return 1 / (1 + Math.exp(-sum / Math.sqrt(readCount)));
    }

    private static int readSetting(String name, String defaultText) {
        String text = System.getenv().getOrDefault(name, defaultText).strip();
        if (!text.matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException(name + " is \"" + text + "\", expected a positive integer");
        }
        return Integer.parseInt(text);
    }
}
