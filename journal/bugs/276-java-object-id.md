# `deploy` refused a Java function that only parses an `ObjectId`

**Found by** the model tester of the fix for [ID libraries](132-id-libraries.md). Release 0.3.0 accepted such a function.

**Cause.** Any use initializes the class, which fixes its node ID in static final fields. Compiled code has copies of those, so they were refused instead of replaced.

**Fix.** The JVM's flags exclude that class from compilation and inlining. Each worker replaces the node ID and the counter. A version with other fields is still refused.

**Test.** `runtimes::libraries::java_object_ids_are_distinct_also_from_compiled_code`, with stand-ins that have the library's fields.

**Cost.** The methods of `ObjectId` are always interpreted.
