# `status` did not warn of a member without a zone

**Found by** the model tester for fleets of nodes. **Cause.** Such a member reports an empty name, which counted as a zone. **Fix.** It is listed under "Nodes without a zone".

**Test.** `member_without_a_zone_is_reported`. **Cost.** None.
