//! The SQL lexer, the statement splitter and the classifier.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/sql-endpoint/src/binding.rs"]
mod binding;
#[path = "../../crates/sql-endpoint/src/cancellation.rs"]
mod cancellation;
#[path = "../../crates/sql-endpoint/src/command.rs"]
mod command;
#[path = "../../crates/sql-endpoint/src/held_cursor.rs"]
mod held_cursor;
#[path = "../../crates/sql-endpoint/src/lexer.rs"]
mod lexer;
#[path = "../../crates/sql-endpoint/src/set_config.rs"]
mod set_config;

mod invocation_boundary {
    pub type ConnectionId = u64;
}

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    command::parse_command(text);
    for range in lexer::split_statements(text) {
        let statement = &text[range];
        assert_eq!(lexer::split_statements(statement).count(), 1);
        assert_ne!(command::parse_command(statement), command::Command::Empty);
    }
});
