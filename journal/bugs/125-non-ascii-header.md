# A non-ASCII response header gave 500

**Found by** the model tester who followed the manual.

**Cause.** The conversion from `String` to `HeaderValue` accepts only ASCII.

**Fix.** The value is sent as UTF-8. Control characters are still refused.

**Test.** `http_response::tests::header_value_is_utf8`, and `http_routes::responses::handler_controls_the_response_but_not_the_gateways_headers`.

**Cost.** A gateway of 0.3.0 cannot send such a response. It reports an unknown outcome, and a retry at an upgraded gateway gets the stored response.
