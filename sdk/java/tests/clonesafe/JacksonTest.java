package clonesafe;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** Compares the JSON mapping with Jackson's. Each class is mapped identically, or refused. */
public final class JacksonTest {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .setDefaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS));
    private static final String PAYLOAD = "{\"amount\":1250,\"other\":1}";
    private static final List<String> FAILURES = new ArrayList<>();

    /** {@code result} tells which setter has run. */
    public static class Base {
        public String result;
    }

    public static class PrimitiveOverload extends Base {
        public void setAmount(BigDecimal value) {
            result = "decimal " + value;
        }

        public void setAmount(long value) {
            result = "long " + value;
        }

        public void setAmount(String value) {
            result = "string " + value;
        }
    }

    public static class StringOverload extends Base {
        public void setAmount(String value) {
            result = "string " + value;
        }

        public void setAmount(Long value) {
            result = "boxed " + value;
        }
    }

    public static class SubclassOverload extends PrimitiveOverload {
        public void setAmount(Double value) {
            result = "double " + value;
        }
    }

    public static class AmbiguousOverload extends Base {
        public void setAmount(long value) {
            result = "long " + value;
        }

        public void setAmount(double value) {
            result = "double " + value;
        }
    }

    public static class PrivateSetter extends Base {
        private void setAmount(long value) {
            result = "private " + value;
        }
    }

    public static class InheritedPrivateSetter extends PrivateSetter {}

    public static class SetterBesideField extends Base {
        public long amount;

        void setAmount(long value) {
            result = "package " + value;
        }
    }

    public interface HasAmount {
        void storeAmount(long value);

        default void setAmount(long value) {
            storeAmount(value);
        }

        default String getCurrency() {
            return "EUR";
        }
    }

    public static class DefaultMethods extends Base implements HasAmount {
        @Override
        public void storeAmount(long value) {
            result = "default " + value;
        }
    }

    static class GenericSetter<T> extends Base {
        public void setAmount(T value) {
            result = value.getClass().getSimpleName() + value;
        }
    }

    public static class InheritedGenericSetter extends GenericSetter<BigDecimal> {}

    public static class OverriddenGenericSetter extends GenericSetter<Long> {
        @Override
        public void setAmount(Long value) {
            result = "override " + value;
        }
    }

    public static class GetterOnly {
        private long amount;

        public long getAmount() {
            return amount;
        }
    }

    public static class TransientField extends Base {
        private transient long amount;

        public long getAmount() {
            return amount;
        }
    }

    public static class PublicField {
        public long amount;
    }

    public static class HiddenField extends PublicField {
        public String amount;
    }

    public static class GetterAndPredicate extends Base {
        public boolean isPaid() {
            return false;
        }

        public String getPaid() {
            return "getter";
        }
    }

    public static class AmbiguousGetter extends Base {
        public String getURL() {
            return "upper";
        }

        public String getUrl() {
            return "lower";
        }
    }

    public static class ContainerGetters {
        private final List<Long> amountList = new ArrayList<>();
        private final Map<String, Long> feeMap = new TreeMap<>();

        public List<Long> getAmounts() {
            return amountList;
        }

        public Map<String, Long> getFees() {
            return feeMap;
        }
    }

    public static class FluentAccessor {
        private long amount = 1250;

        public long amount() {
            return amount;
        }
    }

    public record DerivedProperty(long amount) {
        public long getFee() {
            return amount / 10;
        }
    }

    public record Scalars(String text, Object untyped, Number number) {}

    public record RenamedComponent(@JsonProperty("amount") long amountMinor) {}

    public record AliasedComponent(@JsonAlias({"total", "amount"}) long amountMinor) {}

    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record SnakeCase(long amountMinor) {}

    public static class DerivedContainers {
        public List<Long> fees = new ArrayList<>();

        public List<Long> getAlias() {
            return fees;
        }

        public List<SnakeCase> getCopies() {
            return fees.stream().map(SnakeCase::new).toList();
        }
    }

    public static class PrivateOverload {
        public BigDecimal total;

        public void setAmount(BigDecimal amount) {
            total = amount;
        }

        private void setAmount(long cents) {
            total = BigDecimal.valueOf(cents, 2);
        }
    }

    public static class WildcardSetter {
        public long fee;

        @JsonAnySetter
        public void addMember(String name, Object value) {}
    }

    public static class ExposedField {
        public long fee;

        @JsonProperty
        private long amount;
    }

    public static class IgnoredField {
        @JsonIgnore
        public long amount;
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    public static class RedundantAnnotations {
        @JsonProperty("amount")
        public long amount;
    }

    public enum RenamedConstant {
        @JsonProperty("sale")
        SALE
    }

    public enum Kind {
        SALE;

        @Override
        public String toString() {
            return "a sale";
        }
    }

    private JacksonTest() {}

    public static void main(String[] arguments) throws Exception {
        for (Class<?> type : List.of(
                PrimitiveOverload.class, StringOverload.class, SubclassOverload.class, PrivateSetter.class,
                InheritedPrivateSetter.class, SetterBesideField.class, DefaultMethods.class,
                InheritedGenericSetter.class, OverriddenGenericSetter.class, GetterOnly.class, TransientField.class,
                HiddenField.class, GetterAndPredicate.class, DerivedProperty.class, RedundantAnnotations.class)) {
            compareInput(type, PAYLOAD);
        }
        compareInput(ContainerGetters.class, "{\"amounts\":[1250],\"fees\":{\"a\":30}}");
        for (String number : List.of("0.0000001", "1.5e1", "-0", "12.50", "0.10000000000000001")) {
            compareInput(Scalars.class, "{\"text\":N,\"untyped\":N,\"number\":N}".replace("N", number));
        }
        for (Object value : List.of(new char[] {'a', 'b'}, Map.of(Kind.SALE, Kind.SALE), new AmbiguousOverload())) {
            compareOutput(value);
        }

        // Lambda's mapper does not see the annotations either.
        ObjectMapper plainMapper = JsonMapper.builder().disable(MapperFeature.USE_ANNOTATIONS).build();
        for (Object value : List.of(new RenamedComponent(1), new AliasedComponent(2), new SnakeCase(3),
                new WildcardSetter(), new IgnoredField(), RenamedConstant.SALE)) {
            String expected = plainMapper.writeValueAsString(value);
            String actual = encodeValue(bindPayload(value.getClass(), expected));
            if (!actual.equals(expected)) {
                FAILURES.add("expected " + expected + ", but got " + actual);
            }
        }

        String order = "{\"alias\":[30],\"copies\":[{\"amountMinor\":30}],\"fees\":[30]}";
        compareDocuments(Map.class, MAPPER.readTree(order), encodeValue(bindPayload(DerivedContainers.class, order)));
        String staleOrder = order.replace("\"amountMinor\":30", "\"amountMinor\":1");
        Object recomputed = bindPayload(DerivedContainers.class, staleOrder);
        compareDocuments(Map.class, MAPPER.readTree(order), encodeValue(recomputed));
        compareDocuments(Map.class, Map.of("total", 1250), encodeValue(bindPayload(PrivateOverload.class, PAYLOAD)));

        expectRefusal("other elements", () -> bindPayload(DerivedContainers.class, "{\"alias\":[1],\"fees\":[2]}"));
        expectRefusal("@JsonAlias", () -> bindPayload(AliasedComponent.class, PAYLOAD));
        expectRefusal("@JsonNaming", () -> bindPayload(SnakeCase.class, "{\"amount_minor\":1250}"));
        expectRefusal("@JsonAnySetter", () -> bindPayload(WildcardSetter.class, PAYLOAD));
        expectRefusal("@JsonProperty", () -> bindPayload(ExposedField.class, PAYLOAD));
        expectRefusal("setAmount", () -> bindPayload(AmbiguousOverload.class, PAYLOAD));
        expectRefusal("no setter", () -> bindPayload(FluentAccessor.class, PAYLOAD));
        expectRefusal("@JsonProperty", () -> bindPayload(RenamedComponent.class, PAYLOAD));
        expectRefusal("no getter", () -> encodeValue(new FluentAccessor()));
        expectRefusal("getUrl", () -> encodeValue(new AmbiguousGetter()));
        expectRefusal("@JsonProperty", () -> encodeValue(new ExposedField()));
        expectRefusal("key", () -> encodeValue(Collections.singletonMap(null, 1)));
        expectRefusal("key", () -> encodeValue(Map.of(new Date(0), 1)));
        if (!FAILURES.isEmpty()) {
            throw new AssertionError(String.join("\n", FAILURES));
        }
    }

    private static Object bindPayload(Class<?> type, String payload) throws ReflectiveOperationException {
        Object document = JsonParser.parseDocument(payload.getBytes(StandardCharsets.UTF_8));
        return JsonBinder.bindValue(document, JsonType.fromClass(type), "the payload");
    }

    private static String encodeValue(Object value) {
        return new String(JsonWriter.encodeValue(value), StandardCharsets.UTF_8);
    }

    private static void compareInput(Class<?> type, String payload) throws Exception {
        Object expected = MAPPER.readValue(payload, type);
        compareDocuments(type, expected, MAPPER.writeValueAsString(bindPayload(type, payload)));
        compareOutput(expected);
    }

    private static void compareOutput(Object value) throws Exception {
        compareDocuments(value.getClass(), value, encodeValue(value));
    }

    private static void compareDocuments(Class<?> type, Object expectedValue, String actual) throws Exception {
        String expected = MAPPER.writeValueAsString(expectedValue);
        if (!MAPPER.readTree(expected).equals(MAPPER.readTree(actual))) {
            FAILURES.add(type.getSimpleName() + ": expected " + expected + ", but got " + actual);
        }
    }

    private static void expectRefusal(String expectedText, Callable<?> operation) throws Exception {
        try {
            FAILURES.add("expected " + expectedText + ", but got " + operation.call());
        } catch (IllegalArgumentException error) {
            if (!error.getMessage().contains(expectedText)) {
                FAILURES.add("expected " + expectedText + ", but got " + error);
            }
        }
    }
}
