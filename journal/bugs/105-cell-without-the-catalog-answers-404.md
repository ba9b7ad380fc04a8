# A cell without the catalog answered 404

**Found by** the model tester for cells. Retries of committed requests got it right after a split into cells, and in a restored cell while cell 0 was down.

**Cause.** The gateway took any cell's copy of the catalog as proof of a function's absence. A cell that was down during the deploy of another cell's function lacks it too.

**Fix.** A function without a known placement waits for cell 0's answer. A cell that waits for the catalog replays, and answers 503 for what it lacks. A feed's page names it as unavailable.

**Test.** `messages::verdicts::cell_that_lacks_a_deployed_function_answers_no_404` and `messages::cells::cell_that_waits_for_the_catalog_answers_no_404_for_a_feed`.

**Cost.** While cell 0 is down, a wrong function name gets 429 or 503. With several cells, each poll of the routing table has one more query.
