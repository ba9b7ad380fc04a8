# A framework's status 500 committed half a payment

**Symptom.** A handler behind Mangum stages a debit and raises before the credit. The framework returns `statusCode: 500`, the runtime reports a
response, the debit commits, and every retry replays the 500.

**Fix.** The host reads the status of each response to an HTTP event, and makes a 5xx a function error. `[http]` with `commit_statuses` selects the exceptions.

| Option | Outcome |
|---|---|
| Check in the SDKs | Rejected. It misses AWS's runtimes, other languages, and images that are already deployed. |
| Only with `[http]` | Rejected. The function that needs it most is one that was moved without changes. |
| Any response with `statusCode` | Rejected. A handler can report an acquirer's status in that member, for an event that is no HTTP request. |
| Discard 4xx without `[http]` too | Rejected. A function of 0.2.0 that records a decline with 400 would lose that record, and its retry could charge. |
| Any event with `requestContext` | Rejected. The records of Lambda destinations have it too. |

The formats come from the sources of Mangum 0.22, apig-wsgi 2.20, aws-wsgi 0.2.7, serverless-wsgi 3.1 and Powertools 3.42. `statusCode` alone was a wrong first guess:
Lambda@Edge has `status`, Bedrock Agents have `response.httpStatusCode`, and aws-wsgi writes a string.

**Tests.** `tests/system/http_statuses.rs` runs ten pairs of adapter and format. With the fault `ignore_http_status`, each commits a debit without its credit.
