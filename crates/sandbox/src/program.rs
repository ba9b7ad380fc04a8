//! The instruction set of the launcher: lists of system calls with their data.

use std::borrow::Cow;
use std::collections::BTreeMap;

use libc::c_long;
use rustix::process::{Resource, getrlimit};

use crate::layout::{PAGE_SIZE, PROGRAM_ADDRESS, VARIABLES_ADDRESS};

pub(crate) const STEP_SIZE: usize = 64;

/// How the interpreter in `launcher.rs` executes a step.
#[derive(Clone, Copy)]
pub(crate) enum StepKind {
    /// Makes the system call, again after `EINTR`. Any other error is reported and ends the process.
    Call,
    /// Makes the system call and ignores its result.
    Try,
    /// As `Call`. The new process or thread, which sees 0, continues at the operand.
    Spawn,
    /// As `Call`. A result of 0 (end of file) ends the process.
    Receive,
    /// Makes the system call until the 32-bit word at the first argument is not 0.
    Wait,
    /// Stores the second argument in the 32-bit word at the first.
    Store,
    /// Continues at the address that is stored at the operand.
    Jump,
    /// Stores the 32-bit word at the second argument, masked with the third, at the first.
    Copy,
    /// Calls the function at the last argument with the others, on the stack at the operand.
    Invoke,
    /// Repeats `wait4` until it returns the PID that is stored at the operand, then ends the process
    /// with that child's exit code, or with 128 plus its signal.
    Reap,
    /// Zeroes the bytes at the first argument. The second is their count.
    Clear,
    /// As `Call`. A result other than the operand is reported as `EIO`.
    Exact,
}

#[derive(Clone)]
struct Step {
    kind: StepKind,
    number: c_long,
    arguments: [u64; 6],
    /// The interpreter holds it in the stack pointer, where `rt_sigreturn` expects its frame.
    operand: u64,
    operation: Cow<'static, str>,
}

/// The arguments of `clone3`. A task that is not a thread sends `SIGCHLD` when it exits.
#[derive(Clone, Copy, Default)]
pub struct CloneArguments {
    pub flags: i32,
    pub pidfd_address: u64,
    pub child_tid_address: u64,
    pub tls_address: u64,
    /// The address of the ID that the task gets in its PID namespace.
    pub id_address: Option<u64>,
}

/// Steps that run in order.
#[derive(Clone, Default)]
pub struct Routine {
    steps: Vec<Step>,
}

impl Routine {
    /// Adds a system call. `operation` completes the error message "cannot ...".
    pub fn add_call(
        &mut self,
        operation: impl Into<Cow<'static, str>>,
        number: c_long,
        arguments: &[u64],
    ) {
        self.push_step(StepKind::Call, operation, number, arguments, 0);
    }

    /// Adds a system call that fails unless it returns `expected_result`.
    pub fn add_exact_call(
        &mut self,
        operation: &'static str,
        number: c_long,
        arguments: &[u64],
        expected_result: u64,
    ) {
        let kind = StepKind::Exact;
        self.push_step(kind, operation, number, arguments, expected_result);
    }

    /// Adds a system call whose failure does not matter.
    pub fn add_optional_call(&mut self, number: c_long, arguments: &[u64]) {
        self.push_step(StepKind::Try, "", number, arguments, 0);
    }

    pub fn append_steps(&mut self, other: Self) {
        self.steps.extend(other.steps);
    }

    /// Adds a `clone3` call whose child runs the routine at `child_entry`.
    pub fn spawn_task(&mut self, program: &mut Program, task: CloneArguments, child_entry: u64) {
        let is_thread = task.flags & libc::CLONE_THREAD != 0;
        // The zeros are parent_tid, stack and stack_size.
        let clone_args = [
            task.flags.cast_unsigned().into(),
            task.pidfd_address,
            task.child_tid_address,
            0,
            if is_thread { 0 } else { libc::SIGCHLD as u64 },
            0,
            0,
            task.tls_address,
            task.id_address.unwrap_or(0),
            task.id_address.is_some().into(),
        ];
        let arguments = [
            program.add_words(&clone_args),
            size_of_val(&clone_args) as u64,
        ];
        self.push_step(
            StepKind::Spawn,
            "start a task",
            libc::SYS_clone3,
            &arguments,
            child_entry,
        );
    }

    /// Blocks until another thread has passed [`Self::set_flag`] for `address`.
    pub fn wait_for_flag(&mut self, address: u64) {
        self.wait_for_word(address, libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG);
    }

    pub fn set_flag(&mut self, address: u64) {
        let operation = (libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG).cast_unsigned();
        self.store_word(address, 1);
        self.add_call(
            "wake threads",
            libc::SYS_futex,
            &[address, operation.into(), 0x7fff_ffff],
        );
    }

    /// Sets the flag at `flag_address` if the 32-bit word at `address` has a bit of `mask`. It wakes
    /// no thread.
    pub fn copy_to_flag(&mut self, flag_address: u64, address: u64, mask: u32) {
        let arguments = [flag_address, address, mask.into()];
        self.push_step(StepKind::Copy, "copy", 0, &arguments, 0);
    }

    /// Calls the guest's C function at `address` with `argument` and zeros. All tasks that share
    /// the address space must have dropped their capabilities.
    pub fn call_guest_function(&mut self, address: u64, argument: u64, stack_pointer: u64) {
        let arguments = [argument, 0, 0, 0, 0, address];
        self.push_step(StepKind::Invoke, "call", 0, &arguments, stack_pointer);
    }

    /// Loads all registers from the `ucontext` at `address`. No later step runs on this thread.
    pub fn return_to_context(&mut self, address: u64) {
        self.push_step(
            StepKind::Call,
            "load registers",
            libc::SYS_rt_sigreturn,
            &[],
            address,
        );
    }

    /// Removes all capabilities from the calling thread. Other threads keep theirs.
    pub fn drop_capabilities(&mut self, program: &mut Program) {
        const CAPABILITY_VERSION_3: u64 = 0x2008_0522;
        let header = program.add_words(&[CAPABILITY_VERSION_3, 0, 0, 0]);
        self.add_call("drop capabilities", libc::SYS_capset, &[header, header + 8]);
    }

    /// Opens `path` at the lowest free descriptor number.
    pub fn open_file(&mut self, program: &mut Program, path: &str, flags: i32) {
        let arguments = [program.add_string(path), flags.cast_unsigned().into()];
        self.add_call(format!("open {path}"), libc::SYS_open, &arguments);
    }

    /// Maps the file at descriptor 0, shared and read-only.
    pub(crate) fn map_first_fd(&mut self, operation: &'static str, address: u64, length: u64) {
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED) as u64;
        self.add_call(
            operation,
            libc::SYS_mmap,
            &[address, length, libc::PROT_READ as u64, flags],
        );
    }

    pub fn close_range(&mut self, first_fd: u64, last_fd: u64) {
        self.add_call(
            "close descriptors",
            libc::SYS_close_range,
            &[first_fd, last_fd],
        );
    }

    pub(crate) fn set_resource_limit(&mut self, program: &mut Program, resource: u32, value: u64) {
        let arguments = [resource.into(), program.add_words(&[value, value])];
        let operation = format!("set resource limit {resource} to {value}");
        self.add_call(operation, libc::SYS_setrlimit, &arguments);
    }

    /// As [`Self::set_resource_limit`], but keeps the host's hard limit if that is below `value`.
    pub(crate) fn lower_resource_limit(
        &mut self,
        program: &mut Program,
        resource: Resource,
        value: u64,
    ) {
        let host_limit = getrlimit(resource).maximum.unwrap_or(u64::MAX);
        self.set_resource_limit(program, resource as u32, value.min(host_limit));
    }

    /// Sets the soft and hard `values`, as far as the host's hard limit allows.
    pub fn restore_resource_limit(
        &mut self,
        program: &mut Program,
        resource: u32,
        values: [u64; 2],
    ) {
        let mut host_limits = libc::rlimit {
            rlim_cur: 0,
            rlim_max: 0,
        };
        // SAFETY: the call writes one `struct rlimit`. If it fails, so does the step.
        unsafe { libc::getrlimit(resource, &raw mut host_limits) };
        let values = values.map(|value| value.min(host_limits.rlim_max));
        let arguments = [resource.into(), program.add_words(&values)];
        self.add_call("restore a resource limit", libc::SYS_setrlimit, &arguments);
    }

    pub(crate) fn wait_for_word(&mut self, address: u64, futex_operation: i32) {
        let arguments = [address, futex_operation.cast_unsigned().into()];
        self.push_step(StepKind::Wait, "wait", libc::SYS_futex, &arguments, 0);
    }

    pub fn store_word(&mut self, address: u64, value: u64) {
        self.push_step(StepKind::Store, "store", 0, &[address, value], 0);
    }

    /// Stores all 64 bits of `value`.
    pub fn store_double_word(&mut self, address: u64, value: u64) {
        self.store_word(address, value);
        self.store_word(address + 4, value >> 32);
    }

    /// Zeroes the pages of all variables. No variable can be added afterwards.
    pub(crate) fn clear_variables(&mut self, program: &mut Program) {
        program.are_variables_final = true;
        self.clear_bytes(VARIABLES_ADDRESS, program.get_variables_length());
    }

    pub(crate) fn clear_bytes(&mut self, address: u64, length: u64) {
        self.push_step(StepKind::Clear, "clear", 0, &[address, length], 0);
    }

    pub(crate) fn jump_through(&mut self, pointer_address: u64) {
        self.push_step(StepKind::Jump, "jump", 0, &[], pointer_address);
    }

    pub(crate) fn push_step(
        &mut self,
        kind: StepKind,
        operation: impl Into<Cow<'static, str>>,
        number: c_long,
        given_arguments: &[u64],
        operand: u64,
    ) {
        let mut arguments = [0; 6];
        arguments[..given_arguments.len()].copy_from_slice(given_arguments);
        self.steps.push(Step {
            kind,
            number,
            arguments,
            operand,
            operation: operation.into(),
        });
    }
}

/// The contents of a launcher's memory. Each `add_` method returns the address of what it added.
/// The launcher maps it read-only, apart from the variables.
#[derive(Default)]
pub struct Program {
    /// The bytes at `PROGRAM_ADDRESS + flushed_length` that the launcher has not received yet.
    pending_bytes: Vec<u8>,
    flushed_length: usize,
    operations: BTreeMap<u64, Cow<'static, str>>,
    variables_length: u64,
    are_variables_final: bool,
}

impl Program {
    pub fn add_aligned_bytes(&mut self, bytes: &[u8], alignment: usize) -> u64 {
        let offset = (self.flushed_length + self.pending_bytes.len()).next_multiple_of(alignment);
        self.pending_bytes.resize(offset - self.flushed_length, 0);
        self.pending_bytes.extend_from_slice(bytes);
        PROGRAM_ADDRESS + offset as u64
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) -> u64 {
        self.add_aligned_bytes(bytes, 8)
    }

    /// Adds `length` writable bytes, which are zero at each launch. A guest can write them, so a task
    /// with capabilities may read them only while no guest instruction can run.
    pub fn add_variable(&mut self, length: usize) -> u64 {
        assert!(
            !self.are_variables_final,
            "no step would clear the variable"
        );
        let address = VARIABLES_ADDRESS + self.variables_length;
        self.variables_length += length.next_multiple_of(4) as u64;
        address
    }

    /// Returns a multiple of the page size.
    pub(crate) fn get_variables_length(&self) -> u64 {
        self.variables_length.next_multiple_of(PAGE_SIZE)
    }

    pub fn add_words(&mut self, words: &[u64]) -> u64 {
        let address = self.add_bytes(&[]);
        (self.pending_bytes).extend(words.iter().flat_map(|word| word.to_le_bytes()));
        address
    }

    /// Adds `text` with a terminating NUL.
    pub fn add_string(&mut self, text: &str) -> u64 {
        self.add_bytes(&[text.as_bytes(), &[0]].concat())
    }

    pub fn add_routine(&mut self, routine: Routine) -> u64 {
        let entry = self.add_aligned_bytes(&[], STEP_SIZE);
        for step in routine.steps {
            let address = self.add_words(&[step.kind as u64 | (step.number.cast_unsigned() << 32)]);
            self.add_words(&step.arguments);
            self.add_words(&[step.operand]);
            self.operations.insert(address, step.operation);
        }
        entry
    }

    /// Returns what was added since the last call, and its offset from `PROGRAM_ADDRESS`.
    pub(crate) fn take_pending_bytes(&mut self) -> (usize, Vec<u8>) {
        let offset = self.flushed_length;
        self.flushed_length += self.pending_bytes.len();
        (offset, std::mem::take(&mut self.pending_bytes))
    }

    pub(crate) fn get_flushed_length(&self) -> usize {
        self.flushed_length
    }

    /// Removes all but the first `length` bytes. No byte may be pending.
    pub(crate) fn truncate_bytes(&mut self, length: usize) {
        self.flushed_length = length;
        (self.operations).split_off(&(PROGRAM_ADDRESS + length as u64));
    }

    pub(crate) fn get_operation(&self, step_address: u64) -> &str {
        self.operations
            .get(&step_address)
            .map_or("run a step", |operation| operation)
    }
}
