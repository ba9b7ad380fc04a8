package clonesafe;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** Tests the handler forms and the JSON mapping, with the JDK alone. Run it with {@code make test-sdks}. */
public final class SdkTest {
    public enum Kind { SALE, REFUND }

    public record Line(Kind kind, BigDecimal price, int count, Instant time) {}

    public static class Envelope<T> {
        public T body;
    }

    public static class Order extends Envelope<List<Line>> {
        public byte[] tag;
        public Map<Integer, long[]> totals;
        private String url;
        private boolean paid;

        public String getURL() {
            return url;
        }

        public void setURL(String value) {
            url = value + "/";
        }

        public boolean isPaid() {
            return paid;
        }
    }

    public abstract static class GenericHandler<T> {
        public String handleRequest(T input, Context context) {
            return input.getClass().getSimpleName();
        }
    }

    public static class Forms extends GenericHandler<Line> implements Function<Order, Order> {
        @Override
        public Order apply(Order order) {
            return order;
        }

        public static Object echoValue(Object input) {
            return input;
        }

        public static List<String> listTypes(List<?> input) {
            return input.stream().map(element -> element.getClass().getSimpleName()).toList();
        }

        public void copyStream(InputStream input, OutputStream output, Context context) throws IOException {
            input.transferTo(output);
        }

        public void returnNothing() {}

        public int selectOverload(long input) {
            return 1;
        }

        public int selectOverload(long input, Context context) {
            return 2;
        }
    }

    private SdkTest() {}

    public static void main(String[] arguments) throws Exception {
        testHandlerForms();
        testMapping();
        testInvalidInput();
        testRandomDocuments();
        assertEquals(100, Clonesafe.generateBytes(100).length);
        assertFailure("no generation", Clonesafe::generateId);
        assertFailure("always reseeded", () -> Clonesafe.exemptFromReseeding(new SecureRandom()));
        testLargeGeneration();
    }

    private static void testLargeGeneration() throws IOException {
        ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
        page.putInt(4, 1).putLong(8, 0x7000000000000001L);
        Path path = Files.write(Files.createTempFile("clonesafe", null), page.array());
        GenerationPage.mapPage(path);
        Files.delete(path);
        assertEquals("7000000000000001", Clonesafe.generateId().substring(0, 16));
        assertEquals(
                "{\"generation\":8070450532247928833,\"workerId\":\"\"}",
                new String(JsonWriter.encodeValue(Clonesafe.getIdentity()), StandardCharsets.UTF_8));
    }

    private static void testHandlerForms() throws Exception {
        assertEquals("\"Line\"", invokeHandler("", "{}"));
        assertEquals("not JSON", invokeHandler("::copyStream", "not JSON"));
        assertEquals("null", invokeHandler("::returnNothing", "{"));
        assertEquals("2", invokeHandler("::selectOverload", "\"7\""));
        assertEquals("{}", invokeHandler("::echoValue", ""));
        assertFailure("no public method absent", () -> invokeHandler("::absent", ""));
    }

    private static void testMapping() throws Exception {
        String line = "{'kind':'SALE','price':0.10000000000000000010,'count':0,'time':'2020-01-02T03:04:05Z'}";
        String members = "'body':[" + line + "],'paid':true,'tag':'AQI=','totals':{'1':[9007199254740993]}";
        assertEquals(
                ("{" + members + ",'url':'a/'}").replace('\'', '"'),
                invokeHandler("::apply", ("\ufeff {'url':'a',\r\n'other':[]," + members + "} ").replace('\'', '"')));
        assertEquals("{\"paid\":false}", invokeHandler("::apply", "{\"paid\":null}"));
        assertEquals(
                "[\"Integer\",\"Long\",\"BigInteger\",\"Double\"]",
                invokeHandler("::listTypes", "[-2147483648, 2147483648, 9223372036854775808, 1e2]"));
        String amounts = "[98765432109876.57,1.000000000000000001]";
        assertEquals(amounts, invokeHandler("::echoValue", amounts));
        String longAmounts = "[90299516.19558831,89170815019.638824,0.397222764597278399]";
        assertEquals(longAmounts, invokeHandler("::echoValue", longAmounts));
        assertEquals("[\"Double\"]", invokeHandler("::listTypes", "[19.989999999999998]"));
        byte[] dailyTotals = JsonWriter.encodeValue(Map.of(java.sql.Date.valueOf("2026-01-02"), 1250));
        assertEquals("{\"2026-01-02\":1250}", new String(dailyTotals, StandardCharsets.UTF_8));
        Map<?, ?> sameDayTotals = Map.of(new java.sql.Date(0), 100, new java.sql.Date(1), 101);
        assertFailure("two keys", () -> JsonWriter.encodeValue(sameDayTotals));
    }

    private static void testInvalidInput() {
        assertFailure("not UTF-8", () -> JsonParser.parseDocument(new byte[] {'"', (byte) 0xfc, '"'}));
        for (String text : List.of("{", "[1,]", "01", "1.", "-", "\"\\x\"", "\"\\u+123\"", "\"\n\"", "{1:2}", "1 1")) {
            assertFailure("invalid JSON", () -> invokeHandler("::echoValue", text));
        }
        assertFailure("levels of nesting", () -> invokeHandler("::echoValue", "[".repeat(1_000_000)));
        assertFailure("at most 1000 characters", () -> invokeHandler("::echoValue", "1".repeat(1_000_000)));
        for (String count : List.of("1.5", "4111111111111111", "1e999999999", "\"x\"", "[]", "{}")) {
            String message = assertFailure("count", () -> invokeHandler("", "{\"count\":" + count + "}"));
            assertEquals("count has a value that is not a valid int", message);
        }
        Envelope<Object> cycle = new Envelope<>();
        cycle.body = cycle;
        assertFailure("cycle", () -> JsonWriter.encodeValue(cycle));
        assertFailure("NaN", () -> JsonWriter.encodeValue(Double.NaN));
        assertFailure("no JSON form", () -> JsonWriter.encodeValue(new Object()));
        Iterable<Integer> values = List.of(1)::iterator;
        assertFailure("no JSON form", () -> JsonWriter.encodeValue(values));
    }

    /** A document survives a round trip, and a damaged one is parsed or refused cleanly. */
    private static void testRandomDocuments() throws Exception {
        Random random = new Random(1);
        for (int index = 0; index < 2000; index++) {
            Object value = generateValue(random, 4);
            byte[] document = JsonWriter.encodeValue(value);
            assertEquals(value, JsonBinder.bindValue(JsonParser.parseDocument(document), JsonType.OBJECT, ""));
            document[random.nextInt(document.length)] = (byte) random.nextInt();
            try {
                JsonParser.parseDocument(document);
            } catch (IllegalArgumentException error) {
                assertEquals(true, error.getMessage().startsWith("invalid JSON"));
            }
        }
    }

    private static Object generateValue(Random random, int depth) {
        String text = "" + (char) random.nextInt(128) + (char) random.nextInt();
        return switch (random.nextInt(depth == 0 ? 5 : 9)) {
            case 0 -> null;
            case 1 -> random.nextBoolean();
            case 2 -> random.nextInt();
            case 3 -> random.nextGaussian();
            case 4 -> text;
            case 5, 6 -> Arrays.asList(generateValue(random, depth - 1), generateValue(random, depth - 1));
            default -> Collections.singletonMap(text, generateValue(random, depth - 1));
        };
    }

    private static String invokeHandler(String suffix, String payload) throws ReflectiveOperationException {
        Handler handler = new Handler(Forms.class.getName() + suffix, true);
        return new String(handler.invokeMethod(payload.getBytes(StandardCharsets.UTF_8), null), StandardCharsets.UTF_8);
    }

    private static void assertEquals(Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("expected " + expected + ", but got " + actual);
        }
    }

    /** Returns the message of the exception. */
    private static String assertFailure(String expectedText, Callable<?> operation) {
        try {
            throw new AssertionError("expected " + expectedText + ", but got " + operation.call());
        } catch (Exception error) {
            if (!error.toString().contains(expectedText)) {
                throw new AssertionError("expected " + expectedText, error);
            }
            return error.getMessage();
        }
    }
}
