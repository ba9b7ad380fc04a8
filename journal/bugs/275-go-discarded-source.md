# `deploy` refused a Go program that had discarded a time-seeded source

**Found by** the model tester of the fix for [a source in a local variable](167-go-source-in-a-local-variable.md). Release 0.3.0 accepted such a program.

**Cause.** The memory of a discarded source equals that of a live one, and overwriting either was unsafe, because garbage can be partly reused.

**Fix.** The generator's steps are reversible, and `Seed` derives all 607 words from 31 bits. `fibonacci.rs` reverses the steps until the words are a result of `Seed`. That proves that no other data is among them,
so the source is reseeded, live or not. If only some words match, it is garbage and is ignored. A source in a structure, which 0.3.0 refused, is reseeded too.

**Open.** One that has generated over 1.2 million values is still refused.

**Test.** `runtimes::go::local_and_discarded_sources_are_reseeded`, and `source_is_intact_only_if_no_word_has_changed`.

**Cost.** Each worker overwrites 4.8 KB for each such source that varies, including those in uncollected garbage.
