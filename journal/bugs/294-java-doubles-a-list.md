# Java doubled a list's elements when it read its own output

**Found by** the model tester for the runtimes. Release 0.3.0 ignored a collection that has only a getter.

**Cause.** Since [the mapping follows Jackson](127-java-mapping.md), such a member was appended to the getter's result, which can be another property's list or a view of it. And a private setter could win over a public overload.

**Fix.** Those members come last. An empty collection is filled, one that already has the elements or that its getter computes is left, and any other is an error. A public overload hides the others.

The fix's tester found that the first version refused a computed collection that differed from the input (304).

**Test.** `DerivedContainers` and `PrivateOverload` in `JacksonTest`. **Cost.** Two differences from Jackson.
