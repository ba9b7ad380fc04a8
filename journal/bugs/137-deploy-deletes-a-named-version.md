# A deploy deleted the version that an Event named

**Found by** the model tester for cells. The Event had a qualifier and a delay of over 30 days, and became a dead letter.

**Cause.** `set_traffic` ignored messages.

**Fix.** It keeps a version that a pending message or a dead letter in cell 0 names. Gateways report the qualifiers of the other cells' messages every hour, as a use of those versions.

**Test.** `messages::outages::deploy_keeps_the_versions_that_messages_name`.

**Cost.** A scan of a function's messages in a deploy that can delete a version, and one of each other cell's every hour.
