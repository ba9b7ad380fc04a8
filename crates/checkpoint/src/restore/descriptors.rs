//! The steps that build a worker's descriptor table.
//!
//! The host creates most open files ([`super::GenerationFiles`]). The worker does what depends on
//! its root directory, its user, its clocks or its descriptor numbers.

use clonesafe_sandbox::{ChildRoutine, Program, Routine};

use crate::clocks::NANOSECONDS_PER_SECOND;
use crate::format::{OpenFile, OpenFileKind, ProcessImage, SocketAddress, UnpairedSocket};

pub(super) fn is_passed_by_host(file: &OpenFile) -> bool {
    !matches!(
        file.kind,
        OpenFileKind::Path { .. } | OpenFileKind::Epoll { .. }
    )
}

pub(super) fn count_passed_files(process: &ProcessImage) -> usize {
    process
        .files
        .open_files
        .iter()
        .filter(|file| is_passed_by_host(file))
        .count()
}

pub(super) fn add_descriptors(
    process: &ProcessImage,
    program: &mut Program,
    child: &mut ChildRoutine,
) {
    let open_files = &process.files.open_files;
    let mut passed_indexes = 0..;
    let mut stage_file = |file: &OpenFile| match &file.kind {
        OpenFileKind::Path { path, .. } => child.stage_file(program, path, file.flags),
        OpenFileKind::Epoll { .. } => child.stage_epoll(),
        _ => passed_indexes.next().unwrap_or_default(),
    };
    let staging_indexes: Vec<_> = open_files.iter().map(&mut stage_file).collect();
    for descriptor in &process.files.descriptors {
        let index = staging_indexes[descriptor.open_file_index];
        child.install_fd(index, descriptor.fd, descriptor.closes_on_exec);
    }
    for (file, index) in open_files.iter().zip(staging_indexes) {
        add_file_state(
            &file.kind,
            ChildRoutine::get_staged_fd(index),
            program,
            &mut child.steps,
        );
    }
}

fn add_file_state(kind: &OpenFileKind, fd: u64, program: &mut Program, routine: &mut Routine) {
    match kind {
        OpenFileKind::Path {
            path,
            offset: offset @ 1..,
        } => {
            routine.add_call(format!("seek in {path}"), libc::SYS_lseek, &[fd, *offset]);
        }
        // A registration belongs to an open file and a descriptor number together. Adding it
        // reports what is ready, so a reset connection wakes an edge-triggered waiter too.
        OpenFileKind::Epoll { registrations } => {
            for registration in registrations {
                let is_skipped = clonesafe_faults::is_injected("skip_epoll_repair")
                    && registration.events & libc::EPOLLET.cast_unsigned() != 0;
                if is_skipped {
                    continue;
                }
                let events = registration.events.to_le_bytes();
                let event = program
                    .add_bytes(&[&events, &registration.user_data.to_le_bytes()[..]].concat());
                let arguments = [fd, libc::EPOLL_CTL_ADD as u64, registration.fd, event];
                routine.add_call("register with epoll", libc::SYS_epoll_ctl, &arguments);
            }
        }
        OpenFileKind::Timer {
            deadline_ns,
            interval_ns,
            ..
        } => {
            let split = |time_ns: &u64| {
                [
                    time_ns / NANOSECONDS_PER_SECOND,
                    time_ns % NANOSECONDS_PER_SECOND,
                ]
            };
            let value = program.add_words([interval_ns, deadline_ns].map(split).as_flattened());
            let arguments = [fd, libc::TFD_TIMER_ABSTIME as u64, value];
            routine.add_call("arm a timerfd", libc::SYS_timerfd_settime, &arguments);
        }
        OpenFileKind::Socket(UnpairedSocket {
            local_address: Some(SocketAddress::Unix(name)),
            is_listening,
            file_mode,
            ..
        }) => {
            let address = [&libc::AF_UNIX.to_le_bytes()[..2], &name.0].concat();
            let arguments = [fd, program.add_bytes(&address), address.len() as u64];
            routine.add_call("bind a Unix socket", libc::SYS_bind, &arguments);
            if let Some(mode) = file_mode {
                let path = program.add_bytes(&[&name.0[..], &[0]].concat());
                let arguments = [path, (*mode).into()];
                routine.add_call("set a socket's mode", libc::SYS_chmod, &arguments);
            }
            if *is_listening {
                routine.add_call("listen", libc::SYS_listen, &[fd, libc::SOMAXCONN as u64]);
            }
        }
        _ => {}
    }
}
