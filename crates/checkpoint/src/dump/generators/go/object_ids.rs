//! The machine ID, PID and counter that mgo keeps in package-level variables for `NewObjectId`.

use std::fs::File;
use std::ops::Range;

use super::program::{LOAD_ADDRESS_OPCODE, LOAD_OPCODE, Program};
use crate::dump::generators::{Generator, read_word};

const REFUSAL: &str = "the Go program can call `bson.NewObjectId` in a build of mgo whose state has \
    an unknown address. Give each document an `_id` from crypto/rand";
const FUNCTION_NAMES: [&[u8]; 4] = [
    b"gopkg.in/mgo.v2/bson.NewObjectId\0",
    b"github.com/globalsign/mgo/bson.NewObjectId\0",
    b"github.com/juju/mgo/v2/bson.NewObjectId\0",
    b"github.com/juju/mgo/v3/bson.NewObjectId\0",
];
const MACHINE_ID_LENGTH: u64 = 3;

pub(super) fn find_generators(memory: &File, program: &Program) -> impl Iterator<Item = Generator> {
    (FUNCTION_NAMES.into_iter())
        .filter(|function| program.has_function(memory, function))
        .map(|function| match locate_state(memory, program, function) {
            Some(state_ranges) => Generator {
                state_ranges,
                ..Generator::default()
            },
            None => Generator::create_refusal(REFUSAL),
        })
}

/// `function` increments the counter through its address, and loads the PID and the machine ID's slice.
fn locate_state(memory: &File, program: &Program, function: &[u8]) -> Option<Vec<Range<u64>>> {
    let counter = program.find_scalar_operand(memory, function, LOAD_ADDRESS_OPCODE)?;
    let is_machine_id = |address: &u64| {
        (program.pointer_variables.iter()).any(|range| range.contains(address))
            && [8, 16].map(|offset| read_word(memory, address + offset))
                == [Some(MACHINE_ID_LENGTH); 2]
    };
    let mut variables = (program.list_references(memory, function, LOAD_OPCODE)).into_iter();
    let machine_id = read_word(memory, variables.find(is_machine_id)?)?;
    let mut state_ranges = vec![
        counter..counter + 4,
        machine_id..machine_id.checked_add(MACHINE_ID_LENGTH)?,
    ];
    // An ID has the PID's low 16 bits. Old versions have no variable for it.
    let pid = program.find_scalar_operand(memory, function, LOAD_OPCODE);
    state_ranges.extend(pid.map(|address| address..address + 2));
    Some(state_ranges)
}
