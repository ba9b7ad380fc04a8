# A long job runs once

**Problem.** On a healthy cluster, one attempt of an 8 s job ran three times: the hedge delay is 1 s until a version has answered. `clonesafe invoke` also abandoned each attempt
after 10 s plus the time so far, and gave up on a healthy 40 s job after 30 s.

**Hedges.** A delay in proportion to `handler_timeout` still repeats a job that uses most of it. A delay from the measured latency fails for the first request, and for a function with
both short and long requests. So `hedge` defaults to `false` above the default timeout of 5 s, and `deploy` says so. A stopped worker of such a function now delays its request until `handler_timeout`.
A dead worker or a silent host still moves it. A version stores only the resulting value, so one from 0.2.0 hedges until it is deployed again.

**`invoke`.** The `invoke` scope cannot read `handler_timeout`, which can be 49 days, so no fixed timeout fits. The command waits while the gateway answers `/healthz`, with any status: a gateway that drains
still finishes its requests. It leaves a paused gateway after 10 s, as before. Behind a load balancer another gateway can answer the health check, and the balancer's own timeout ends the attempt.

**Tests.** `system::long_handlers`.
