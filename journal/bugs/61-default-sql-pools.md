# A default SQLAlchemy pool failed every worker's first payment

**Found by** a model tester who wrote the main job with ordinary libraries.

**Symptom.** `deploy` succeeded, and each worker's first request failed with "server closed the connection unexpectedly".

**Cause.** Every connection of an image was reset, and SQLAlchemy's default pool does not check a connection before it uses it.

**Fix.** At the checkpoint, the host ends the stopped guest's side of each connection to the endpoint. The endpoint reaches that end after it has answered
everything before it, so its state is the one that the driver expects. If the connection is idle, its ID, settings and prepared statements go into the image, and each worker gets a new
connection with a session built from them. They hold no identity: the endpoint has no password or TLS, and a cancel key works only inside its worker.
A connection with an unread row is still reset, or every worker would read that row as new.

If a migration outdates a saved statement, each worker would be terminated for it. So a host that has seen this resets that connection in later workers.

**Tests.** `sql::image_connections`, with SQLAlchemy on two drivers, psycopg_pool and asyncpg.

**Cost.** The image's guest state has a new field, and only a new deploy gains from it. Each replaced connection takes a descriptor for each worker.
