# Rust's `json!` commits NaN as null

**Found by** the model tester for the open leads. **Open.**

**Cause.** `serde_json::json!` converts the float to `Value::Null` in the function's own code.

**No fix is possible in the SDK.** It receives the same `Value` as for an intended `null`, and refusing every `null` would fail correct programs. The SDK refuses the float in any other type.

**Test.** `known_issue_nan_in_the_json_macro_commits_nothing` in `sdk/rust/tests/testing.rs`.
