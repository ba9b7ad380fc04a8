# A Node result acknowledged a debit without its credit

**Found by** the model tester of the fixes for [invisible work](126-node-invisible-work.md) and [one-way sockets](292-one-way-socket-blocks-the-result.md). The first two cases were their regressions.

| Number | The handler's work waited for | Cause | Fix |
|---|---|---|---|
| 301 | `pg`'s `client.end()` | A connection counted as idle after Terminate, and a destroyed socket is in none of Node's lists | Both count until the `close` event |
| 302 | A reply after more than 1 s, outside HTTP | The socket was taken for a one-way connection | A socket with a reader counts until its reply |
| 303 | The first connection of postgres.js | It starts from a timer, and all timers of pools were ignored | Those of up to 250 ms count |

**Test.** `pending_callback_gives_the_result` and `result_waits_for_each_sql_reply_but_not_for_an_idle_pool` in `runtimes::node_results`.

**Cost.** A handler that waits for its work times out after a write to a one-way socket that has a reader.
