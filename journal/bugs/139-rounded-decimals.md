# A staged call's `Decimal` reached its receiver rounded

**Found by** the model tester who followed the manual.

**Symptom.** 98765432109876.57 was authorized, and 98765432109876.56 voided.

**Cause.** Python parses each fraction as a `float`, and Java an untyped one as a `Double`.

**Fix.** In Python, a number that a float would change gets a subclass of `float` that keeps its text for `str` and for the SDK's encoder. In Java it is a `BigDecimal`.
A float that an encoder has written with more digits, such as 19.989999999999998, stays a float. The model tester for the runtimes found that the first fix missed this in Python.

**Rejected.** A `Decimal` in Python: arithmetic with a float would raise, also for a double that another encoder has written with 17 digits.

**Test.** `test_number_of_a_payload_keeps_all_digits` in the Python SDK, and `testMapping` in Java's `SdkTest`. **Cost.** A search of each Python payload for 17 digits.
