package clonesafe;

import java.math.BigDecimal;
import java.math.BigInteger;

/** A parsed number. It keeps its text, which a {@code String} property receives. */
final class JsonNumber extends BigDecimal {
    private static final long serialVersionUID = 1;

    final String text;

    JsonNumber(String text) {
        super(text);
        this.text = text;
    }

    /** Returns the type that Lambda gives an untyped number. */
    Number narrowValue() {
        if (text.contains(".") || text.contains("e") || text.contains("E")) {
            return doubleValue();
        }
        BigInteger integer = toBigInteger();
        if (integer.bitLength() < Integer.SIZE) {
            return integer.intValue();
        }
        return integer.bitLength() < Long.SIZE ? Long.valueOf(integer.longValue()) : integer;
    }
}
