# A Java class with a Jackson annotation failed each request

**Found by** the model tester of the fix for [Java's mapping](127-java-mapping.md). Release 0.3.0 ignored annotations, as Lambda does.

**Cause.** Any annotation that changes Jackson's mapping was an error, although a class can have it for the function's own mapper.

**Fix.** Annotations are ignored again, unless that drops a value: a member of the input that only an annotation maps, or a field or method that only an annotation exposes.

**Rejected.** Applying them, which would change the responses and entries of existing functions.

**Test.** `JacksonTest` compares annotated classes with a mapper that ignores annotations, and expects each refusal. **Cost.** As in 0.3.0, the output has a property with `@JsonIgnore`.
