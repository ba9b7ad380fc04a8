# A streamed response always failed on a route

**Found by** the model tester for the interfaces.

**Cause.** The route's parser did not know the JSON prelude that eight NUL bytes end.

**Fix.** The host converts a streamed response to a buffered one before the commit, so stored responses keep their format.

**Test.** `aws_runtimes::streamed_response_of_lambda_runtime_commits_only_without_an_error`, and `http_response::tests::streamed_response_keeps_its_headers_and_binary_body`.

**Cost.** The body counts in Base64 toward the limit of 6 MiB.
