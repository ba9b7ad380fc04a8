# A forked child answered in its parent's place

**Found by** the model tester for clients. A child of `os.fork` that returned from a Python handler sent the response, and then served later requests.
The SDK compared the PID only after an exception. Such a child now exits with 0. `tests/system/forked_children.rs` shows it.
