# Names in a dump's strings, and carriage returns in secrets

**Dumps.** A trigger with `IF to_regclass('public.log') IS NOT NULL` skipped its write after the migration had moved `log`. Rewriting every string would change data,
and a list of functions that take names is never complete. The listed ones are rewritten, and any other `public.NAME` of a moved object in a string or body is refused, as is a computed name.
A separate `'public'`, as in `table_schema = 'public'`, is also a common value of data. It first stayed, and the query then found no table.
It is now refused too, unless it is an enum's label or precedes another word. `U&'public'` marks data: it is valid wherever a literal is, and `pg_dump` never writes it. Test: `crates/sql/tests/pg_dump.rs`.

**Secrets.** When a carriage return began to end a log record, the parts of a secret under 6 bytes around one were logged. Redacting such parts everywhere would garble ordinary text,
and splitting only at the line feed would truncate long tracebacks again. A carriage return now ends no record if it may be inside a secret. Test: `secret_with_a_carriage_return_leaves_no_fragment`.
