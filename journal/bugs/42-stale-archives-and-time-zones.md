# A redeploy ran an old source archive, and `TZ` was ignored

**Found by** the model tester for clones.

| Symptom | Cause | Fix |
|---|---|---|
| A rebuilt archive behind `file://` or `--find-links` kept its old fee | pip caches built wheels by URL | Requirements that we do not cache are installed with `--no-cache-dir` |
| So did `name-1.0.tgz` | A list of suffixes decided what is a file, and lacked that one | Any requirement that names an existing file, and any index that is not HTTP, is installed every time |
| `TZ` gave UTC outside Python | Time zones were bundled only with the interpreter | They are also bundled if `TZ` is set |

**Tests.** `rebuilt_source_archive_is_installed_again` and `time_zone_variable_takes_effect` in `crates/package/tests/packaging`, and
`only_requirements_from_an_index_are_cached`.

**Cost.** A function with a local requirement downloads its other requirements again at each deploy.
