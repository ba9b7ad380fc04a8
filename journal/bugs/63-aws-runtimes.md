# AWS's runtimes failed in ordinary use

**Found by** the model tester for clones, and by a trial of the SDK's calls under `awslambdaric`.

| Symptom | Cause | Fix |
|---|---|---|
| A long exception gave a permanent 503 | The runtime repeats the error in a header of up to 1 MiB, and the host refused heads above 16 KiB | The parser discards the value of that header, and of the error trailer of a streamed response, as it arrives |
| An empty payload gave `Runtime.UnmarshalError` | Only the SDKs replaced it with `{}` | The host does |
| `get_secret` failed in a worker if initialization had called it | The SDK recognized the image's connection by the generation page, which only its own runtime maps | It also compares the PID |
| A garbage collection copied the image's heap | Only the SDK's runtime called `gc.freeze` | The hook from [bug 13](13-generators-after-the-scan.md) does |

**Tests.** `long_error_details_of_an_aws_runtime_are_skipped` in the parser. In `tests/system/python_hooks.rs`,
`awslambdaric_takes_an_empty_payload_and_reports_a_long_exception`, `sdk_call_works_under_awslambdaric_after_initialization_made_one`
and `heap_is_frozen_under_awslambdaric`.

**Cost.** A runtime of one's own now gets `{}` instead of no bytes. The last two fixes need a new deploy.
