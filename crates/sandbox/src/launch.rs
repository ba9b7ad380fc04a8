//! Routines that start a child of the launcher: a restored worker, or a command.

use crate::layout::{CONTROL_FD, FIRST_STAGED_FD, GUEST_FD_LIMIT, OWN_PIDFD};
use crate::program::{Program, Routine};

/// The launcher is PID 1 of the slot's namespace, and a command is its only child.
const COMMAND_PID: u64 = 2;

/// The address of a routine that [`crate::Slot::launch_child`] can run.
#[derive(Clone, Copy)]
pub struct LaunchEntry(pub(crate) u64);

/// The steps of a new child, from its `clone3` on.
///
/// The child's open files are first *staged* above the guest's descriptor limit, so that they can
/// then be installed at any numbers in any order. The ones passed to the launch have the first indexes.
pub struct ChildRoutine {
    pub steps: Routine,
    own_pid: u64,
    passed_count: usize,
    staged_count: usize,
}

impl ChildRoutine {
    /// Starts the routine of a worker, which is PID 1 of a new namespace.
    pub fn for_worker(passed_count: usize) -> Self {
        Self::new(1, passed_count)
    }

    fn new(own_pid: u64, passed_count: usize) -> Self {
        let mut steps = Routine::default();
        // kill(0, ...) reaches the whole process group, across PID namespaces.
        steps.add_call("create a process group", libc::SYS_setpgid, &[0, 0]);
        for index in 0..passed_count as u64 {
            steps.add_call(
                "stage a descriptor",
                libc::SYS_dup2,
                &[index, FIRST_STAGED_FD + index],
            );
        }
        steps.close_range(0, CONTROL_FD - 1);
        steps.add_call("open a pidfd", libc::SYS_pidfd_open, &[own_pid]);
        let mut child = Self {
            steps,
            own_pid,
            passed_count,
            staged_count: passed_count,
        };
        child.move_first_fd(OWN_PIDFD);
        child
    }

    fn move_first_fd(&mut self, fd: u64) {
        self.steps
            .add_call("stage a descriptor", libc::SYS_dup2, &[0, fd]);
        self.steps.close_range(0, 0);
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
        self.move_first_fd(Self::get_staged_fd(self.staged_count));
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
        self.steps.report_started_and_limit_fds(program);
        self.steps.close_range(CONTROL_FD, u32::MAX.into());
    }

    /// Adds the launcher's side: start the child, wait for it and report its exit.
    pub fn add_launch_routine(self, program: &mut Program) -> LaunchEntry {
        let child_entry = program.add_routine(self.steps);
        let is_worker = self.own_pid == 1;
        let mut clone_args = [0; 11];
        clone_args[0] = if is_worker {
            libc::CLONE_NEWPID as u64
        } else {
            0
        };
        clone_args[4] = libc::SIGCHLD as u64;
        let mut parent = Routine::default();
        parent.receive_remaining_fds(program, self.passed_count);
        parent.spawn_task(program, clone_args, child_entry);
        parent.close_range(0, CONTROL_FD - 1);
        // A command's orphans become children of the launcher too.
        parent.report_exit(program, (!is_worker).then_some(self.own_pid));
        LaunchEntry(program.add_routine(parent))
    }
}

impl Routine {
    /// The report passes a descriptor. The kernel refuses that if the user, whom workers may share,
    /// has more of them in flight than the sender's limit, so the limit is lowered afterwards.
    fn report_started_and_limit_fds(&mut self, program: &mut Program) {
        self.report_started(program);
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
    pub fn add_to(&self, program: &mut Program) -> LaunchEntry {
        let mut child = ChildRoutine::new(COMMAND_PID, 1);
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
        steps.report_started_and_limit_fds(program);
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
        child.add_launch_routine(program)
    }
}

fn add_string_array(program: &mut Program, strings: impl Iterator<Item = String>) -> u64 {
    let pointers: Vec<u64> = strings
        .map(|text| program.add_string(&text))
        .chain([0])
        .collect();
    program.add_words(&pointers)
}
