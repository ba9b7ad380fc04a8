# A probe passed if one clone's first request succeeded

**Found by** a model tester, with a Java `HttpClient` whose connection from initialization failed a third of the workers' first requests.

**Cause.** The clone check refused a probe only if its first execution failed in every clone.

**Fix.** After any such error, up to 160 more clones run. The deploy fails once 27 of them have failed the probe's first execution, unless the probe fails after a success before that, as a sporadic error does.

**Open.** A failure in fewer than about a sixth of the workers passes.

**Test.** `clone_check::first_request_that_fails_in_some_clones_is_rejected_and_a_sporadic_error_is_not`. **Cost.** Those clones, only in a deploy with such an error.
