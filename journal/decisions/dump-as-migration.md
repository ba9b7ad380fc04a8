# A `pg_dump` schema as a migration

A dump failed with a syntax error at `\restrict`. Without that line it would fail at `public.`, since a function's role owns only its own schema, and then at `OWNER TO`.

| Option | Result |
|---|---|
| An error that lists the edits | Every user would write the same `sed` script, which also changes data such as `DEFAULT 'public.x'` |
| `CREATE` on `public` for every role | Functions would share one namespace |
| Rewriting by tokens | Chosen |

Only names that the dump itself creates move, so an extension's types and existing tables stay in `public`. A literal changes only if it is a routine's body,
is cast to a `reg` type, or is a sequence function's argument. The dump's `SET lock_timeout = 0` is dropped, because invocations queue behind a migration that waits.
The checksum is that of the original text, so a later change of the rewriting does not invalidate an applied file.
