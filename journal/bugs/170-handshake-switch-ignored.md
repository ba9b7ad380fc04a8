# A switch in a handshake's `options` was ignored

**Found by** the model tester for the clients.

**Symptom.** With `options=-e`, `'01/02/2020'` was 2 January, and 1 February on a server.

**Cause.** The endpoint dropped each switch without `=`.

**Fix.** Such a handshake is refused.

**Test.** `sql::session_state::handshake_has_the_order_and_the_escapes_of_a_server`.

**Still open.** A connection's `idle_in_transaction_session_timeout` does not end its block, because the runner uses that setting for the request's deadline.
