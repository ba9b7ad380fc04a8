# A Java generator from an after-restore hook repeated

**Found by** the model tester for public bug reports.

**Cause.** Commons Math seeds from the time in milliseconds and an identity hash code. HotSpot draws those codes from a generator in each native thread, which the image had frozen.

**Fix.** The runtime finds that state by the last four codes that it produced, and each worker overwrites it for all of the image's threads.

**Open.** A seed from the time alone, and the codes of a thread that a worker starts. The clone check sees such a seed only if two clones share a millisecond.
It cannot force that: a time namespace does not cover the real-time clock.

**Test.** `runtimes::libraries::java_pid_hash_codes_and_libraries_are_distinct`. **Cost.** Four reflective writes for each thread and resume.
