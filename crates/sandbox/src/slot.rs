//! A prepared sandbox that runs one worker at a time.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::RecvFlags;
use rustix::process::{Resource, getpriority_process};

use crate::control::{ControlSocket, Report, create_program};
use crate::error::{Context, SandboxError, SystemError};
use crate::filesystem::{GUEST_ROOT, SlotFilesystem};
use crate::generation_page::GenerationPage;
use crate::guest_user::Owner;
use crate::host::{Host, write_setting};
use crate::launch::LaunchEntry;
use crate::launcher::Launcher;
use crate::layout::{
    FIRST_STAGED_FD, GUEST_ID, GUEST_STACK_BYTES, LAST_PID_FD, PROGRAM_CAPACITY, VARIABLES_CAPACITY,
};
use crate::memory_calls::{MemoryCallFilter, MemoryCallListener};
use crate::network::{ExtraAddress, NetworkNamespace, SlotNetwork};
use crate::procfs::read_proc_field;
use crate::program::{Program, Routine};
use crate::seccomp::encode_instruction;
use crate::usage::{OVERHEAD_TASK_COUNT, UsageMonitor};

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// Queued signals and POSIX timers, beyond one for each thread. They also count toward the quota of
/// the host's user, which is 4 for each MiB of the machine's memory.
const EXTRA_PENDING_SIGNAL_COUNT: u64 = 64;
/// Without cgroups, a guest's thread weighs a ninth of a node's, so that hundreds of resumes do not
/// starve the nodes on the same machine.
const NICE_INCREMENT: i32 = 10;

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Private memory. Pages that are shared with the image do not count.
    pub memory_bytes: u64,
    pub tmp_bytes: u64,
    /// Threads of all processes together.
    pub thread_count: u32,
    /// Enforced only with cgroups.
    pub cpu_millicores: u32,
}

/// How far a guest's clocks are ahead of the host's.
#[derive(Debug, Clone, Copy, Default)]
pub struct ClockOffsets {
    pub monotonic_ns: i64,
    pub boottime_ns: i64,
}

pub struct SlotConfig<'a> {
    /// A root filesystem that [`crate::prepare_root`] has prepared.
    pub root: &'a Path,
    /// The target of `/proc/self/exe`.
    pub executable_path: Option<&'a str>,
    pub limits: Limits,
    pub clock_offsets: ClockOffsets,
    /// Distinct addresses at which each generation gets a listener, besides the Runtime API.
    pub extra_addresses: &'a [ExtraAddress],
}

/// Dropping a slot kills its processes and blocks until they are gone.
///
/// `create`, `run_routine` and `renew_generation` block, and need a thread that has called
/// [`Host::initialize_slot_thread`].
pub struct Slot {
    monitor: Arc<UsageMonitor>,
    host: Arc<Host>,
    control: ControlSocket,
    /// The file that the launcher maps read-only.
    program_file: File,
    /// The program's length when the slot was sealed.
    sealed_length: Option<usize>,
    program: Program,
    filesystem: SlotFilesystem,
    network: NetworkNamespace,
    page: GenerationPage,
}

impl AsRawFd for Slot {
    /// Returns a descriptor that is readable when a report has arrived.
    fn as_raw_fd(&self) -> RawFd {
        self.control.as_fd().as_raw_fd()
    }
}

impl Slot {
    pub fn create(host: &Arc<Host>, config: &SlotConfig) -> Result<Self, SandboxError> {
        let limits = config.limits;
        let cgroup = host
            .cgroup_parent
            .as_ref()
            .map(|parent| parent.create_child(config.root, &limits));
        let cgroup = cgroup.transpose()?;
        let user = host.guest_users.reserve_user()?;
        let (program, initial_bytes) = create_program();
        let (control, launcher_end) = ControlSocket::create_pair()?;
        let (program_file, read_only_file) =
            create_program_file(&initial_bytes).context("create the launcher's program")?;
        control.send_command(0, &[read_only_file.as_fd()])?;
        let network = NetworkNamespace::create(config.extra_addresses)?;
        let (filesystem, page, launcher) = host.run_outside_mount_namespace(|| {
            let (namespace, page) = SlotFilesystem::enter_new_namespace(host, config)?;
            let launcher = Launcher::spawn(&initial_bytes, launcher_end.as_fd())?;
            let owner = user.get_owner(launcher.pid);
            let filesystem = SlotFilesystem::mount_tmp(namespace, owner, limits.tmp_bytes)?;
            Ok::<_, SystemError>((filesystem, page, launcher))
        })?;
        drop(launcher_end);
        let mut slot = Self {
            monitor: Arc::new(UsageMonitor::new(launcher, cgroup, limits, user)),
            host: host.clone(),
            control,
            program_file,
            sealed_length: None,
            program,
            filesystem,
            network,
            page,
        };
        // `clone` returns as soon as exec has released the host's memory, which is before the
        // launcher has its own. Its first report says that exec is complete.
        slot.wait_until_finished()?;
        slot.create_user_namespace(config.clock_offsets)?;
        slot.confine_launcher(&limits)?;
        Ok(slot)
    }

    /// Leaves the launcher with capabilities over its own UTS, IPC and time namespaces, and with
    /// none over the slot's mounts and network.
    fn create_user_namespace(&mut self, clock_offsets: ClockOffsets) -> Result<(), SandboxError> {
        let mut routine = Routine::default();
        let cgroup_files = self
            .monitor
            .cgroup
            .as_ref()
            .map(|group| group.open_membership_files());
        let cgroup_files = cgroup_files.transpose()?.unwrap_or_default();
        let own_task = self.program.add_bytes(b"0");
        for fd in 0..cgroup_files.len() as u64 {
            routine.add_call("join the cgroup", libc::SYS_write, &[fd, own_task, 1]);
        }
        if self.host.guest_users.can_set_groups() {
            routine.add_call("drop supplementary groups", libc::SYS_setgroups, &[0, 0]);
        }
        let flags =
            libc::CLONE_NEWUSER | libc::CLONE_NEWUTS | libc::CLONE_NEWIPC | libc::CLONE_NEWTIME;
        routine.add_call(
            "create namespaces",
            libc::SYS_unshare,
            &[flags.cast_unsigned().into()],
        );
        self.run_routine(
            routine,
            &cgroup_files.iter().map(File::as_fd).collect::<Vec<_>>(),
        )?;

        let Owner { uid, gid } = self.get_guest_owner();
        write_setting(
            self.get_proc_path("uid_map"),
            &format!("{GUEST_ID} {uid} 1"),
        )?;
        write_setting(
            self.get_proc_path("gid_map"),
            &format!("{GUEST_ID} {gid} 1"),
        )?;
        // When the machine is out of memory, the kernel kills workers before any node.
        write_setting(self.get_proc_path("oom_score_adj"), "1000")?;
        let offsets_path = self.get_proc_path("timens_offsets");
        let inherited = fs::read_to_string(&offsets_path).context("read the clock offsets")?;
        let offsets = format_clock_offset("monotonic", &inherited, clock_offsets.monotonic_ns)
            + &format_clock_offset("boottime", &inherited, clock_offsets.boottime_ns);
        Ok(write_setting(offsets_path, &offsets)?)
    }

    fn confine_launcher(&mut self, limits: &Limits) -> Result<(), SandboxError> {
        let (mut routine, program) = (Routine::default(), &mut self.program);
        let host = self.host.clone();
        let last_pid_fd = host.last_pid_file.as_ref().map(File::as_fd);
        if last_pid_fd.is_some() {
            routine.move_first_fd(LAST_PID_FD);
        }
        // The namespace maps no root, so the change of user keeps the capabilities.
        routine.add_call("set the group", libc::SYS_setresgid, &[GUEST_ID; 3]);
        routine.add_call("set the user", libc::SYS_setresuid, &[GUEST_ID; 3]);
        for (operation, option, value) in [
            (
                "request SIGKILL on the host's exit",
                libc::PR_SET_PDEATHSIG,
                libc::SIGKILL as u64,
            ),
            ("disable core dumps", libc::PR_SET_DUMPABLE, 0),
            ("disable privilege gains", libc::PR_SET_NO_NEW_PRIVS, 1),
        ] {
            routine.add_call(
                operation,
                libc::SYS_prctl,
                &[option.cast_unsigned().into(), value],
            );
        }
        routine.add_call("leave the host's process group", libc::SYS_setpgid, &[0, 0]);
        let default_action = [libc::SIGPIPE as u64, program.add_words(&[0; 4]), 0, 8];
        routine.add_call(
            "stop ignoring SIGPIPE",
            libc::SYS_rt_sigaction,
            &default_action,
        );
        routine.add_call(
            "change the root",
            libc::SYS_chroot,
            &[program.add_string(GUEST_ROOT)],
        );
        routine.add_call(
            "enter the root",
            libc::SYS_chdir,
            &[program.add_string("/")],
        );
        routine.set_resource_limit(program, libc::RLIMIT_STACK, GUEST_STACK_BYTES);
        // The count is per user namespace. It stops a fork bomb between two polls, and is high
        // enough for the poll to see that the limit is exceeded.
        let task_limit = 2 * u64::from(limits.thread_count) + OVERHEAD_TASK_COUNT;
        routine.lower_resource_limit(program, Resource::Nproc, task_limit);
        if !clonesafe_faults::is_injected("share_user_quotas") {
            let signal_limit = u64::from(limits.thread_count) + EXTRA_PENDING_SIGNAL_COUNT;
            routine.lower_resource_limit(program, Resource::Sigpending, signal_limit);
        }
        if self.monitor.cgroup.is_none() {
            let nice_value = getpriority_process(None).unwrap_or(0).max(0) + NICE_INCREMENT;
            let arguments = [
                libc::PRIO_PROCESS.into(),
                0,
                nice_value.cast_unsigned().into(),
            ];
            routine.add_optional_call(libc::SYS_setpriority, &arguments);
        }
        routine.disable_wakeup_preemption(program);
        routine.map_generation_page(program);
        self.run_routine(routine, last_pid_fd.as_slice())
    }

    pub fn get_program(&mut self) -> &mut Program {
        &mut self.program
    }

    /// Runs `routine` in the launcher of an empty slot, with `fds` open at 0, 1 and so on.
    pub fn run_routine(
        &mut self,
        routine: Routine,
        fds: &[BorrowedFd],
    ) -> Result<(), SandboxError> {
        self.start_routine(routine, fds)?;
        self.wait_until_finished()
    }

    /// As [`Self::run_routine`], without waiting. [`Report::Finished`] follows.
    pub fn start_routine(
        &mut self,
        mut routine: Routine,
        fds: &[BorrowedFd],
    ) -> Result<(), SandboxError> {
        routine.report_finished();
        let entry = self.program.add_routine(routine);
        let (offset, bytes) = self.program.take_pending_bytes();
        if (offset + bytes.len()) as u64 > PROGRAM_CAPACITY
            || self.program.get_variables_length() >= VARIABLES_CAPACITY
        {
            return Err(SandboxError::ProgramTooLarge {
                byte_count: offset + bytes.len(),
            });
        }
        (self.program_file.write_all_at(&bytes, offset as u64)).context("write the program")?;
        Ok(self.control.send_command(entry, fds)?)
    }

    /// Erases the routines that have run since the slot was sealed, because a guest could read them.
    pub fn erase_routines(&mut self) -> Result<(), SystemError> {
        let length = self.sealed_length.expect("the slot is sealed");
        self.program.truncate_bytes(length);
        (self.program_file.set_len(length as u64)).context("truncate the program")
    }

    fn wait_until_finished(&self) -> Result<(), SandboxError> {
        match self
            .control
            .receive_report(&self.program, RecvFlags::empty())?
        {
            Some(Report::Finished) => Ok(()),
            Some(_) => Err(SandboxError::UnexpectedReport),
            None => Ok(Err(io::ErrorKind::TimedOut).context("set up the launcher")?),
        }
    }

    /// Installs the seccomp filter. Later routines are temporary.
    pub fn seal_program(
        &mut self,
        memory_filter: &MemoryCallFilter,
    ) -> Result<Option<MemoryCallListener>, SandboxError> {
        let prefix = memory_filter.compile_instructions();
        let filter = prefix.iter().chain(&self.host.seccomp_filter);
        let filter = Vec::from_iter(filter.map(encode_instruction));
        let instructions = self.program.add_words(&filter);
        let header = self.program.add_words(&[filter.len() as u64, instructions]);
        let (mut routine, mut listener, mut flags) = (Routine::default(), None, 0);
        if memory_filter.has_emulated_calls() {
            routine.install_discard_handler(&mut self.program);
            flags = self.host.listener_flags;
        }
        let arguments = [libc::SECCOMP_SET_MODE_FILTER.into(), flags, header];
        routine.add_call("install the seccomp filter", libc::SYS_seccomp, &arguments);
        if flags != 0 {
            routine.move_first_fd(FIRST_STAGED_FD);
            self.run_routine(std::mem::take(&mut routine), &[])?;
            listener = Some(self.monitor.launcher.copy_fd(FIRST_STAGED_FD)?);
            routine.close_range(FIRST_STAGED_FD, FIRST_STAGED_FD);
        }
        self.run_routine(routine, &[])?;
        self.sealed_length = Some(self.program.get_flushed_length());
        Ok(listener.map(MemoryCallListener::new))
    }

    /// Destroys what the last worker left and binds new listeners. The last worker must have
    /// exited. While the host still holds a listener of that worker, this fails with `AddrInUse`.
    pub fn renew_generation(&mut self) -> Result<SlotNetwork, SystemError> {
        self.page.clear_words();
        self.filesystem.renew_tmp(&self.host)?;
        self.network.enter_and_listen()
    }

    /// Mounts each empty writable directory again until its device number fails `is_excluded`.
    pub fn avoid_devices(&mut self, is_excluded: impl Fn(u64) -> bool) -> Result<(), SystemError> {
        (self.filesystem).replace_directories(&self.host, |directory| is_excluded(directory.device))
    }

    /// Starts a child. [`Report::Started`] and [`Report::Exited`] follow.
    pub fn launch_child(&self, entry: LaunchEntry, fds: &[BorrowedFd]) -> Result<(), SystemError> {
        assert!(
            self.sealed_length.is_some(),
            "a guest runs only in a sealed slot"
        );
        self.control.send_command(entry.0, fds)
    }

    /// Returns the next report, if one has arrived.
    pub fn try_receive_report(&self) -> Result<Option<Report>, SandboxError> {
        self.control
            .receive_report(&self.program, RecvFlags::DONTWAIT)
    }

    /// Returns whether the launcher is neither stopped nor dead.
    pub fn is_responsive(&self) -> bool {
        self.monitor.launcher.is_running()
    }

    /// Kills every process of the slot, without waiting.
    pub fn kill_processes(&self) {
        self.monitor.launcher.kill_process();
    }

    pub fn get_launcher_pid(&self) -> u32 {
        self.monitor.launcher.pid
    }

    pub fn get_monitor(&self) -> &Arc<UsageMonitor> {
        &self.monitor
    }

    pub fn get_generation_page(&self) -> &GenerationPage {
        &self.page
    }

    pub fn get_guest_owner(&self) -> Owner {
        self.monitor.user.get_owner(self.get_launcher_pid())
    }

    /// Returns the host's paths to the slot's current [`crate::WRITABLE_DIRECTORIES`].
    pub fn list_writable_paths(&self) -> Vec<PathBuf> {
        self.filesystem.list_writable_paths()
    }

    pub fn get_proc_path(&self, name: &str) -> PathBuf {
        format!("/proc/{}/{name}", self.get_launcher_pid()).into()
    }
}

/// Returns a file with `bytes`, and a read-only descriptor, whose shared mappings cannot be written.
fn create_program_file(bytes: &[u8]) -> io::Result<(File, File)> {
    let file = File::from(memfd_create("program", MemfdFlags::CLOEXEC)?);
    file.write_all_at(bytes, 0)?;
    let read_only_file = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    Ok((file, read_only_file))
}

/// Returns a line for `timens_offsets`. The file's offsets are relative to the initial time
/// namespace, so the host's own are added.
fn format_clock_offset(clock_name: &str, inherited_offsets: &str, offset_ns: i64) -> String {
    let fields = read_proc_field(inherited_offsets, clock_name).unwrap_or_default();
    let mut numbers = fields
        .split_whitespace()
        .filter_map(|field| field.parse::<i64>().ok());
    let inherited_ns =
        numbers.next().unwrap_or(0) * NANOSECONDS_PER_SECOND + numbers.next().unwrap_or(0);
    let total_ns = inherited_ns + offset_ns;
    let seconds = total_ns.div_euclid(NANOSECONDS_PER_SECOND);
    format!(
        "{clock_name} {seconds} {}\n",
        total_ns.rem_euclid(NANOSECONDS_PER_SECOND)
    )
}
