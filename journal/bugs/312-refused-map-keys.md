# Java refused a `java.sql.Date` as a map key, and Python's adapters have gaps

- **Found by** the model tester for the clients. Release 0.3.0 accepts all of these.
- **Cause.** The refusal of `java.util.Date`, whose text lacks its milliseconds, also applied to its subclasses.
- **Fix.** It applies to that class alone. The model tester of this fix then lost an amount with two `java.sql.Date` keys of one day, so two keys with the same text are an error.
- **Test.** `testMapping` in Java's `SdkTest`.
- **Open**, and not tried. [A long fraction](278-serializers-refuse-long-fractions.md) raises as a key in orjson and msgspec, and in `msgspec.convert` outside a `dict` or `list`.
- **Cost.** A set of each encoded map's keys.
