-- A rule is stored before its command moves the traffic, and applies only while the function's traffic_ticket
-- is its own. Every later traffic change thus ends it, also one by a gateway of an earlier release.
CREATE TABLE clonesafe.canary_rules (
    ticket bigint PRIMARY KEY,
    function_name text NOT NULL,
    version_number integer NOT NULL,
    ends_at timestamptz NOT NULL,
    -- In percentage points.
    max_error_increase numeric NOT NULL,
    state text NOT NULL DEFAULT 'observing'
        CHECK (state IN ('observing', 'passed', 'too_few_requests', 'rolled_back')),
    -- Each gateway process's totals for the canary and the current version, so that a report can be repeated.
    success_counts jsonb NOT NULL DEFAULT '{}',
    canary_request_count bigint NOT NULL DEFAULT 0,
    canary_error_count bigint NOT NULL DEFAULT 0,
    current_request_count bigint NOT NULL DEFAULT 0,
    current_error_count bigint NOT NULL DEFAULT 0,
    -- The hashes of the latest request IDs with an error.
    error_hashes bigint[] NOT NULL DEFAULT '{}'
);
