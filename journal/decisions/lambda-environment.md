# Lambda's environment

Functions that ran in Lambda failed here on a missing variable, lost their INFO records, or reported nothing to Sentry.
In three places, copying Lambda exactly would have broken a promise or a program for 0.2.0.

| Subject | Lambda's behavior, and what it would break | Chosen |
|---|---|---|
| A body that is not JSON | 400 before the function runs. The retry of a committed request would not replay. Replaying first still refuses Python clients that send `NaN` to Python functions. | The 400 replaces only a function error. A success needs no further parse. |
| The root logger's handler | Always present, so `basicConfig` does nothing and an added handler doubles each line | `logging.lastResort` has the format. A root handler that yielded to both was wrong: setup behind `hasHandlers()` omitted its masking formatter. It is configured when `logging` is first imported, because that module has at-fork handlers that each resume would run. |
| The trace header | Generated for every request, which costs each invocation a `setenv` | Passed on only if the client sent one |

The default region is `us-east-1` and not the `local` of earlier ARNs: an S3 client without a region would otherwise change its endpoint to one that does not exist.
The gateway adds the region at the deploy, and the image records it, so the ARN and the variables of a version cannot disagree.

Sentry wraps `handle_event_request` and `LambdaRuntimeClient` in `__main__`. The SDK's runtime now uses those names, which adds one call to a request.

A carriage return ends a log line, since `awslambdaric` joins a traceback with it and the limit of 2,048 bytes cut off the innermost frames.
It was never a separator inside a card number. Secrets are now split at it too, so that each part is still redacted.
