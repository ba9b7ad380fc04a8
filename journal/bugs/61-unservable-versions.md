# `deploy` accepted a function that could not serve

Found by the model tester for the fleet, and by a model tester who deployed a function with a default SQLAlchemy pool.

## The first request

A function with a stale SQLAlchemy pool deployed, because a probe counted as failed only if all three rounds
failed, and the first error empties the pool. Now the first round decides, for each probe: the first probe
may not use the stale state.
`tests/system/clone_check.rs` shows it.

## A version that cannot resume

Without the clone check nothing resumed the image before it got all traffic. `deploy` now starts a worker and waits for its hooks. It tries three,
because a hook may fail now and then. These workers may reach every destination: a hook that connects is a common reason to turn the check off.
`tests/system/unservable_versions.rs` shows it.
