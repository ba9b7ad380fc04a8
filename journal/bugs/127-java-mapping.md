# Java committed 1250 as 125000 or as 0, and an entry as `{}`

**Found by** the model tester for public bug reports.

**Symptom.** An input class with `setAmount(long)` and `setAmount(BigDecimal)` got either one. A private setter was skipped. An entry whose class has
private fields and no getter was acknowledged and stored as `{}`.

**Cause.** `BeanClass` kept the last overload in reflection's order, listed only public methods, and accepted a class without any property.

**Fix.** `BeanMembers` applies Jackson's rules: setters of any visibility, and among overloads the subclass's, then a primitive, then `String`. A remaining
conflict is an error when the property is used. So are a class with fields and no property, and a Jackson annotation [without which a value would be lost](279-jackson-annotations.md).
The comparison with Jackson also corrected getters of collections, a record's further getters, transient fields, enum keys, `char[]`, and a number that a `String` receives.

**Rejected.** Refusing a conflict at deploy: a class that is only written may have any setters.

**Test.** `sdk/java/tests/clonesafe/JacksonTest.java` maps each class with the SDK and with Debian's Jackson 2.14. It reported 24 differences before the fix.

**Cost.** The new refusals, and a member in the JSON of a record for each further `get` method. Both need a new deploy.
