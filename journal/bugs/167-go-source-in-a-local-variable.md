# A Go `rand.Source` in a local variable was neither reseeded nor refused

**Found by** the model tester for the clients.

**Cause.** Sources were found through interface values. After inlining, none points to the state.

**Fix.** The checkpoint also finds the state by its two indexes and its 607 random words, and refuses one that varies between initializations and that no package-level variable holds.

**Test.** `runtimes::go::local_and_discarded_sources_are_reseeded`. **Cost.** One more scan of a Go image at deploy.

The fix's tester found that a time-seeded source which initialization has discarded is refused too, because its memory equals that of a live one. Both are [now reseeded](275-go-discarded-source.md).
