# A route's `{"status": "400"}` lost its entries

**Found by** the model tester who followed the manual.

**Cause.** The gateway takes JSON without `statusCode` for the body of a 200, but the host also read the status members of Lambda@Edge and Bedrock Agents.

**Fix.** With `[http]` and an event in the format of routes, only `statusCode` counts.

**Test.** `http_routes::responses::handler_controls_the_response_but_not_the_gateways_headers`. **Cost.** None.
