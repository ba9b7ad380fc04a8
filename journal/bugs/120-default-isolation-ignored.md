# A role's `serializable` default was ignored

**Found by** the model tester for SQL.

**Symptom.** After `ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'serializable'`, two withdrawals of 100 were acknowledged, and the balance fell by 100.

**Cause.** A backend's options overrode the defaults of the role, the database and the server.

**Fix.** `begin_transaction` refuses a stricter default, and `authorize_transaction` a write under a read-only default of the role or the database. They read `pg_db_role_setting`, because a pooled backend can be older than the `ALTER ROLE`.
The level is now named in `BEGIN`, so the server's default stays visible.

**Test.** `sql::session_state::stricter_default_of_the_role_the_database_or_the_server_is_refused`.

**Cost.** Two catalog queries in each transaction. Functions on a server with such a default need `ALTER ROLE`.
