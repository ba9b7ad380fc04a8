# Generators that the manual covers repeated in every worker

**Found by** the model testers for the runtimes and for the open leads. Each was in a branch that no probe reached.

| Generator | Cause | Fix | Test |
|---|---|---|---|
| Libraries that `NODE_OPTIONS` preloads | They ran before the runtime's interception | `deploy` puts the runtime first in that variable | `node_libraries_are_distinct_also_in_a_preload` |
| `URL.createObjectURL` | It uses the cache of `randomUUID` internally | It drains that cache too | The same |
| A Node pool behind another view | The weak reference was to the view | It is to the buffer, if the view covers all of it | `node_pool_is_refused_behind_another_view` |
| Java's PID | `ProcessHandle` stores it | Each worker overwrites it | `java_pid_hash_codes_and_libraries_are_distinct` |
| Python's `platform.node()` | `platform` caches `uname` | Reseeding clears the cache | `test_cached_hostname_is_discarded` |
| A statically linked Lua | Only dynamic symbols were read | The symbol table is read too | `unexported_runtime_and_deleted_go_library_are_refused` |
| Go in a deleted file, or without section headers | Go was recognized by sections | Such a module is refused if its memory has Go's build information | The same |
| `rand` 0.8 in WebAssembly | Its buffer is 264 bytes before the key | That offset is checked | None in the suite, which has no compiler for wasm32 |

**Open, and not attempted again.** Go's `rand.PCG` behind a pointer, the at-fork handlers of a stripped static musl program, obfuscated Node libraries,
free-threaded CPython's `_random.Random`, and a stripped static interpreter. An earlier rule for the PCG also refused correct programs.

**Cost.** New refusals. `deploy` reads each module's symbol table.
