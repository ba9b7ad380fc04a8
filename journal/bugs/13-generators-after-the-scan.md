# Generators that a loader thread created were never reseeded

**Found by** the model tester for clones: 1 distinct value in 50 workers from `random.Random()`, `default_rng()` and NumPy's global state.

**Cause.** The Python SDK scanned the heap once. The checkpoint then waited for running threads, and whatever they created in
that time was in the image but not in the list.

**Fix** (`sdk/python/src/clonesafe/_reseeding.py`). The scan and `gc.freeze` now happen without releasing the GIL, so every object
is either in the scan or not frozen. Each worker scans the objects that are not frozen, while other threads are still stopped.
A marker object shows whether another thread froze the heap again; the worker then scans all of it.

Waiting for idle threads cannot be the fix, because a sleeping thread can wake between the scan and the checkpoint. The SDK
still waits for up to 5 s, so that a loader's objects are frozen and no worker copies their pages.

The same code now runs under `awslambdaric`, from a hook that `sitecustomize` registers. That reseeds `random`, NumPy and libc
there too, and freezes the heap, so that a collection no longer copies the image.

**Tests.** `test_generators_created_after_the_scan_are_reseeded` in `sdk/python/tests/test_reseeding.py`. In
`tests/system/python_hooks.rs`, `generator_that_a_thread_creates_after_the_heap_scan_is_reseeded` has a thread that waits for the
freeze, and `generators_are_reseeded_under_awslambdaric` covers the other runtime.

**Cost.** A deploy with a busy thread takes up to 5 s longer. Under `awslambdaric`, a generator with a deliberate seed now needs
`exempt_from_reseeding`. The fix needs a new deploy.
