//! Routines that start a child of the launcher: a command, or the init process of a worker.
//!
//! The first process of a PID namespace has PID 1, so a worker is the second. It shares the address
//! space of that *init process*, which only reaps orphans and exits when the worker does.

use crate::error::SandboxError;
use crate::generation_page::WORKER_PID_ADDRESS;
use crate::layout::{CHILD_PIDFD, CONTROL_FD, FIRST_STAGED_FD, GUEST_FD_LIMIT, WORKER_PIDFD};
use crate::program::{CloneArguments, Program, Routine, StepKind};
use crate::slot::Slot;

/// Below every worker's PID and every `pid_max`. The checkpoint searches memory for locks that this
/// ID owns, and data often holds a smaller number.
const COMMAND_PID: u64 = 157;

/// The address of a routine that [`crate::Slot::launch_child`] can run.
#[derive(Clone, Copy)]
pub struct LaunchEntry(pub(crate) u64);

/// The steps of a new child, from its `clone3` on.
///
/// The child's open files are first *staged* above the guest's descriptor limit, so that they can
/// then be installed at any numbers in any order. The ones passed to the launch have the first indexes.
pub struct ChildRoutine {
    /// The steps of the command's or the worker's first thread.
    pub steps: Routine,
    passed_count: usize,
    staged_count: usize,
}

/// The part of a worker's launch that runs in its init process.
#[derive(Default)]
pub struct InitRoutine {
    /// The worker runs in the launcher's address space, which needs [`Slot::protect_launcher`].
    pub shares_launcher_memory: bool,
    pub steps_before_worker: Routine,
    /// The flags and addresses of the worker's first thread.
    pub clone_arguments: CloneArguments,
    /// These run without descriptors and capabilities.
    pub steps_after_worker: Routine,
}

impl ChildRoutine {
    pub fn new(passed_count: usize) -> Self {
        let mut steps = Routine::default();
        steps.create_process_group();
        Self {
            steps,
            passed_count,
            staged_count: passed_count,
        }
    }

    /// Opens `path` inside the sandbox and returns its staging index. Call it before `install_fd`.
    pub fn stage_file(&mut self, program: &mut Program, path: &str, flags: i32) -> usize {
        self.steps.open_file(program, path, flags);
        self.stage_first_fd()
    }

    /// As [`Self::stage_file`], for a new epoll instance. Its watches count toward the quota of the
    /// user who created it, which must not be the host's.
    pub fn stage_epoll(&mut self) -> usize {
        self.steps
            .add_call("create an epoll instance", libc::SYS_epoll_create1, &[0]);
        self.stage_first_fd()
    }

    fn stage_first_fd(&mut self) -> usize {
        self.steps
            .move_first_fd(Self::get_staged_fd(self.staged_count));
        self.staged_count += 1;
        self.staged_count - 1
    }

    pub fn get_staged_fd(index: usize) -> u64 {
        FIRST_STAGED_FD + index as u64
    }

    pub fn install_fd(&mut self, index: usize, fd: u64, closes_on_exec: bool) {
        let flags = if closes_on_exec {
            libc::O_CLOEXEC as u64
        } else {
            0
        };
        let arguments = [Self::get_staged_fd(index), fd, flags];
        self.steps
            .add_call("install a descriptor", libc::SYS_dup3, &arguments);
    }

    /// Sends [`crate::Report::Started`] and closes the launcher's descriptors.
    pub fn report_started(&mut self, program: &mut Program) {
        self.steps
            .report_started_and_limit_fds(program, &[WORKER_PIDFD, CHILD_PIDFD]);
        self.steps.close_range(CONTROL_FD, u32::MAX.into());
    }

    /// Adds the launch of a worker that runs these steps in a new PID namespace. Unless `init` names
    /// an ID, it has the PID of [`crate::GenerationPage::set_process_ids`].
    pub fn add_worker_launch(self, init: InitRoutine, program: &mut Program) -> LaunchEntry {
        let mut worker_steps = Routine::default();
        worker_steps.move_first_fd(WORKER_PIDFD);
        worker_steps.append_steps(self.steps);
        let worker_entry = program.add_routine(worker_steps);

        let result_address = program.add_variable(4);
        let pid_address = (init.clone_arguments.id_address).unwrap_or(WORKER_PID_ADDRESS);
        let shared_state = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES;
        let clone_arguments = CloneArguments {
            flags: init.clone_arguments.flags | shared_state | libc::CLONE_PIDFD,
            pidfd_address: result_address,
            id_address: Some(pid_address),
            ..init.clone_arguments
        };
        let mut steps = init.steps_before_worker;
        if !clonesafe_faults::is_injected("keep_pid") {
            steps.set_first_task_id();
        }
        steps.spawn_task(program, clone_arguments, worker_entry);
        let all_fds = [0, u32::MAX.into(), libc::CLOSE_RANGE_UNSHARE.into()];
        steps.add_call(
            "leave the descriptor table",
            libc::SYS_close_range,
            &all_fds,
        );
        steps.drop_capabilities(program);
        steps.append_steps(init.steps_after_worker);
        let any_child = [u64::MAX, result_address, libc::__WALL as u64];
        steps.push_step(
            StepKind::Reap,
            "reap a child",
            libc::SYS_wait4,
            &any_child,
            pid_address,
        );
        let flags = match init.shares_launcher_memory {
            true => libc::CLONE_NEWPID | libc::CLONE_VM,
            false => libc::CLONE_NEWPID,
        };
        add_launch_routine(program, steps, self.passed_count, flags, None)
    }
}

/// Adds the launcher's side: start a child that runs `steps`, wait for it and report its exit.
/// Without `command_pid`, the child is PID 1 of a new namespace.
fn add_launch_routine(
    program: &mut Program,
    steps: Routine,
    passed_count: usize,
    clone_flags: i32,
    command_pid: Option<u64>,
) -> LaunchEntry {
    let mut child = Routine::default();
    child.create_process_group();
    for index in 0..passed_count {
        let arguments = [index as u64, ChildRoutine::get_staged_fd(index)];
        child.add_call("stage a descriptor", libc::SYS_dup2, &arguments);
    }
    child.close_range(0, CONTROL_FD - 1);
    child.add_call(
        "open a pidfd",
        libc::SYS_pidfd_open,
        &[command_pid.unwrap_or(1)],
    );
    child.move_first_fd(CHILD_PIDFD);
    child.append_steps(steps);
    let child_entry = program.add_routine(child);

    let clone_arguments = CloneArguments {
        flags: clone_flags,
        ..CloneArguments::default()
    };
    let mut parent = Routine::default();
    parent.receive_remaining_fds(program, passed_count);
    parent.spawn_task(program, clone_arguments, child_entry);
    parent.close_range(0, CONTROL_FD - 1);
    // A command's orphans become children of the launcher too.
    parent.report_exit(program, command_pid);
    LaunchEntry(program.add_routine(parent))
}

impl Routine {
    /// `kill(0, ...)` reaches the whole process group, across PID namespaces.
    fn create_process_group(&mut self) {
        self.add_call("create a process group", libc::SYS_setpgid, &[0, 0]);
    }

    /// The launcher has no capability over its own PID namespace, so its children get consecutive
    /// PIDs from 2. This starts `pid_count` that exit at once.
    fn skip_pids(&mut self, program: &mut Program, pid_count: u64) {
        let mut child = Self::default();
        child.add_call("exit", libc::SYS_exit_group, &[]);
        let entry = program.add_routine(child);
        for _ in 0..pid_count {
            self.spawn_task(program, CloneArguments::default(), entry);
            self.add_call("reap a child", libc::SYS_wait4, &[u64::MAX]);
        }
    }

    /// Moves descriptor 0 to `fd`.
    pub(crate) fn move_first_fd(&mut self, fd: u64) {
        self.add_call("stage a descriptor", libc::SYS_dup2, &[0, fd]);
        self.close_range(0, 0);
    }

    /// The report passes a descriptor. The kernel refuses that if the user, whom workers may share,
    /// has more of them in flight than the sender's limit, so the limit is lowered afterwards.
    fn report_started_and_limit_fds(&mut self, program: &mut Program, pidfds: &[u64]) {
        self.report_started(program, pidfds);
        self.set_resource_limit(program, libc::RLIMIT_NOFILE, GUEST_FD_LIMIT);
    }
}

/// A program to execute in a new slot, with one passed descriptor as its stdout and stderr.
pub struct Command<'a> {
    pub arguments: &'a [String],
    pub environment: &'a [(String, String)],
    pub working_directory: &'a str,
}

impl Command<'_> {
    /// The command must be the first child that `slot` launches.
    pub fn install_in_slot(&self, slot: &mut Slot) -> Result<LaunchEntry, SandboxError> {
        let mut routine = Routine::default();
        routine.skip_pids(slot.get_program(), COMMAND_PID - 2);
        slot.run_routine(routine, &[])?;
        Ok(self.add_to(slot.get_program()))
    }

    fn add_to(&self, program: &mut Program) -> LaunchEntry {
        let mut child = ChildRoutine::new(1);
        let input_index = child.stage_file(program, "/dev/null", libc::O_RDONLY);
        for (fd, index) in [(0, input_index), (1, 0), (2, 0)] {
            child.install_fd(index, fd, false);
        }
        let steps = &mut child.steps;
        let directory = self.working_directory;
        steps.add_call(
            format!("enter {directory}"),
            libc::SYS_chdir,
            &[program.add_string(directory)],
        );
        steps.wait_for_start_gate();
        steps.set_hostname_from_generation_page();
        steps.drop_capabilities(program);
        steps.report_started_and_limit_fds(program, &[CHILD_PIDFD]);
        // The control socket stays open until exec succeeds, so that its failure is reported.
        let range = [
            CONTROL_FD,
            u32::MAX.into(),
            libc::CLOSE_RANGE_CLOEXEC.into(),
        ];
        steps.add_call("close descriptors on exec", libc::SYS_close_range, &range);
        let mask_arguments = [libc::SIG_SETMASK as u64, program.add_words(&[0]), 0, 8];
        steps.add_call("unblock signals", libc::SYS_rt_sigprocmask, &mask_arguments);

        let variables = self
            .environment
            .iter()
            .map(|(name, value)| format!("{name}={value}"));
        let path = self.arguments.first().map_or("", String::as_str);
        let exec_arguments = [
            program.add_string(path),
            add_string_array(program, self.arguments.iter().cloned()),
            add_string_array(program, variables),
        ];
        steps.add_call(format!("execute {path}"), libc::SYS_execve, &exec_arguments);
        add_launch_routine(
            program,
            child.steps,
            child.passed_count,
            0,
            Some(COMMAND_PID),
        )
    }
}

fn add_string_array(program: &mut Program, strings: impl Iterator<Item = String>) -> u64 {
    let pointers: Vec<u64> = strings
        .map(|text| program.add_string(&text))
        .chain([0])
        .collect();
    program.add_words(&pointers)
}
