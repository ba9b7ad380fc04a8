# Java and Python reseeded a loader thread's generator

**Found by** the model tester for the runtimes.

**Symptom.** A thread built a table from `new Random(42)` during initialization. The table was random from some index on, and 27 of 30 scores were wrong.

**Cause.** Both runtimes warmed up their reseeding on the function's own generators, while its threads ran.

**Fix.** The warm-up reseeds sample objects. Java only reads the real fields, which links their accessors and checks their types. Python leaves the C library's generators and
ONNX Runtime's seed alone too. A Python generator that cannot be reseeded now fails the deploy in its first clone.

**Test.** `runtimes::java::generator_of_a_loader_thread_is_not_reseeded_during_initialization`, and `test_preparation_changes_no_generator` in the Python SDK.

**Cost.** None was measured. An image that has a wrong table needs a new deploy.
