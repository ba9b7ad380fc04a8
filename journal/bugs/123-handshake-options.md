# A handshake's settings differed from a server's

**Found by** the model tester for SQL.

**Symptom.** `PGOPTIONS` overrode `PGTZ=UTC`, and an escaped backslash stayed doubled.

**Cause.** The endpoint dropped default values even if they overrode an option, and unescaped only spaces.

**Fix.** It follows the server's order and escapes, and refuses the switches that it would have ignored.

**Test.** `sql::session_state::handshake_has_the_order_and_the_escapes_of_a_server`.

**Cost.** None.
