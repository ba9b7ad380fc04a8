//! ID libraries that keep a random prefix or pool in variables which a restore cannot identify.
//!
//! The linker keeps a function only if the program can call it.

use std::fs::File;

use super::program::Program;
use crate::dump::generators::Generator;

/// The end of the name of a function that makes a program depend on such state, and the remedy.
const FUNCTIONS: [(&str, &str); 5] = [
    ("/google/uuid.EnableRandPool", "Remove that call"),
    ("/rogpeppe/fastuuid.NewGenerator", UUID_REMEDY),
    ("/rs/xid.NewWithTime", UUID_REMEDY),
    (
        "/mongo-driver/bson/primitive.NewObjectIDFromTimestamp",
        OBJECT_ID_REMEDY,
    ),
    (
        "/mongo-driver/v2/bson.NewObjectIDFromTimestamp",
        OBJECT_ID_REMEDY,
    ),
];
const UUID_REMEDY: &str = "Use IDs from crypto/rand, such as those of `uuid.New`";
const OBJECT_ID_REMEDY: &str = "Give each document an `_id` from crypto/rand";

pub(super) fn find_refusals(memory: &File, program: &Program) -> Vec<Generator> {
    (FUNCTIONS.into_iter())
        .filter(|(name, _)| program.has_function(memory, format!("{name}\0").as_bytes()))
        .map(|(name, remedy)| {
            let name = name.trim_start_matches('/');
            Generator::create_refusal(format!(
                "the Go program can call `{name}`, whose IDs would repeat in other workers. {remedy}"
            ))
        })
        .collect()
}
