use clonesafe_sdk::{Context, Error, Function};
use serde_json::{Value, json};

/// Built once, at deployment. Each worker resumes with its own copy.
struct State;

fn handle_request(_state: &mut State, _request: Value, _context: &Context) -> Result<Value, Error> {
    Ok(json!({}))
}

fn main() -> Result<(), Error> {
    Function::init(|| Ok(State))?.run(handle_request)
}
