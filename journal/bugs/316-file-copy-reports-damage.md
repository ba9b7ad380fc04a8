# Replay of a database's file copy reports a healthy standby as damaged

- **Found by** the model tester of bug 285's fix, which extends it to pages of zeros. Release 0.3.0 does not have it. Nothing is lost.
- **How it shows.** After `CREATE DATABASE ... STRATEGY FILE_COPY` and a truncation in the template, a standby that is killed before its next restartpoint fails three starts, and makes a full copy.
- **Cause**, by reading. The startup process reads the template's files outside the buffer pool, before replay has restored their pages. The page guard applies the buffer pool's rule to that read.
- **Open**, and not tried. That read needs the rule of `Reader::Agent`.
- **Test.** None.
