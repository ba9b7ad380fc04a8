package clonesafe;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** A parsed number. It keeps its text, which a {@code String} property receives. */
final class JsonNumber extends BigDecimal {
    private static final long serialVersionUID = 1;
    private static final int EXACT_DIGIT_COUNT = 15;
    private static final int MAX_CURRENCY_SCALE = 4;
    /** With a higher limit, many long amounts would equal a padded double by chance. */
    private static final int MAX_UNPADDED_DIGIT_COUNT = 12;

    final String text;

    JsonNumber(String text) {
        super(text);
        this.text = text;
    }

    /** Returns the type that Lambda gives an untyped number, or {@code BigDecimal} if a double would change it. */
    Number narrowValue() {
        if (text.contains(".") || text.contains("e") || text.contains("E")) {
            return isDouble() ? Double.valueOf(doubleValue()) : new BigDecimal(text);
        }
        BigInteger integer = toBigInteger();
        if (integer.bitLength() < Integer.SIZE) {
            return integer.intValue();
        }
        return integer.bitLength() < Long.SIZE ? Long.valueOf(integer.longValue()) : integer;
    }

    private boolean isDouble() {
        double value = doubleValue();
        if (precision() <= EXACT_DIGIT_COUNT || !Double.isFinite(value)) {
            return true;
        }
        // Some encoders write every double with more digits, as in 0.10000000000000001.
        BigDecimal padded = new BigDecimal(value, new MathContext(precision(), RoundingMode.HALF_EVEN));
        BigDecimal shortest = BigDecimal.valueOf(value).stripTrailingZeros();
        boolean canBePadded = scale() > MAX_CURRENCY_SCALE && shortest.precision() <= MAX_UNPADDED_DIGIT_COUNT;
        return canBePadded && compareTo(padded) == 0 || compareTo(shortest) == 0;
    }
}
