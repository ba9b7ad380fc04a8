# `up --port 0` exited if another process took a picked port

**Found by** the project's tests beside other programs.

**Cause.** A reservation must admit the node's own listener, and so admits any server that sets `SO_REUSEADDR`.

**Fix.** If the start fails before `cluster.json` exists, `up` forgets each port that it has just picked and on which another process listens, and starts again. Saved ports stay, because clients know them.

**Open.** The ports of `--ha` members are not replaced, because `replication.json` and the members' directories have them. Members start first, so their window is the shortest.

**Test.** `picked_port_that_another_process_takes_is_replaced` holds a node's start on a FIFO. **Cost.** None.
