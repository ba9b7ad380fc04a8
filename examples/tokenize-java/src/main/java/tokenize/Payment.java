package tokenize;

import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.regex.Pattern;

/** The request and its validation. No message quotes a field's value. */
record Payment(String pan, String expiry, long amountMinor, String currency, String merchantId) {
    private static final Pattern PAN = Pattern.compile("[0-9]{12,19}");
    private static final Pattern EXPIRY = Pattern.compile("(0[1-9]|1[0-2])/[0-9]{2}");
    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");
    private static final Pattern MERCHANT_ID = Pattern.compile("[!-~]{1,64}");

    /** Throws an {@code IllegalArgumentException} that names the invalid field. */
    static Payment parseEvent(Map<String, Object> event) {
        String pan = readText(event, "pan", PAN, "12 to 19 digits");
        String expiry = readText(event, "expiry", EXPIRY, "the form MM/YY");
        String currency = readText(event, "currency", CURRENCY, "three uppercase letters");
        String merchantId = readText(event, "merchant_id", MERCHANT_ID, "1 to 64 visible ASCII characters");
        Object amount = event.get("amount_minor");
        if (!(amount instanceof Integer || amount instanceof Long) || ((Number) amount).longValue() <= 0) {
            throw new IllegalArgumentException("amount_minor must be a positive 64-bit integer");
        }
        if (!hasValidCheckDigit(pan)) {
            throw new IllegalArgumentException("pan has a wrong check digit");
        }
        int year = 2000 + Integer.parseInt(expiry.substring(3));
        if (YearMonth.of(year, Integer.parseInt(expiry.substring(0, 2))).isBefore(YearMonth.now(ZoneOffset.UTC))) {
            throw new IllegalArgumentException("expiry is in the past");
        }
        return new Payment(pan, expiry, ((Number) amount).longValue(), currency, merchantId);
    }

    private static String readText(Map<String, Object> event, String name, Pattern format, String description) {
        if (event.get(name) instanceof String text && format.matcher(text).matches()) {
            return text;
        }
        throw new IllegalArgumentException(name + " must have " + description);
    }

    /** The Luhn check. */
    private static boolean hasValidCheckDigit(String digits) {
        int sum = 0;
        for (int index = 0; index < digits.length(); index++) {
            int value = (digits.charAt(digits.length() - 1 - index) - '0') << (index % 2);
            sum += value / 10 + value % 10;
        }
        return sum % 10 == 0;
    }
}
