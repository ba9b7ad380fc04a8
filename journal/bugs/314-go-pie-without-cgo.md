# A position-independent Go program without cgo does not deploy

- **Found by** the model tester of bug 308's fix. Release 0.3.0 has it too. Nothing is lost.
- **How it shows.** With `CGO_ENABLED=0` and `-buildmode=pie`, `deploy` fails with `undefined symbol: lseek`.
- **Cause**, inferred. The program has a dynamic loader but no C library, and the preloaded guest library does not name one as a dependency.
- **Open**, and not tried.
- **Test.** None.
