//! What an operator may see of a stored process: no memory, registers, addresses or unread messages.

use clonesafe_protocol::images::{DescriptorReport, MappingReport, ThreadReport};
use serde::Deserialize;

use crate::error::CheckpointError;
use crate::format::{Backing, FileTable, Mapping, OpenFileKind, Thread};

pub struct ProcessSummary {
    pub data_bytes: u64,
    pub cpu_features: Vec<String>,
    pub threads: Vec<ThreadReport>,
    pub descriptors: Vec<DescriptorReport>,
    pub mappings: Vec<MappingReport>,
}

/// The fields of `ProcessImage` that every format has, so that a refused image can be inspected too.
#[derive(Deserialize)]
struct CommonFields {
    cpu_features: Vec<String>,
    threads: Vec<Thread>,
    mappings: Vec<Mapping>,
    files: FileTable,
    data_length: u64,
}

/// `manifest` is the content of [`crate::MANIFEST_FILE_NAME`].
pub fn summarize_process(manifest: &[u8]) -> Result<ProcessSummary, CheckpointError> {
    let json = manifest.splitn(2, |byte| *byte == b'\n').nth(1);
    let image: CommonFields = serde_json::from_slice(json.unwrap_or_default())
        .map_err(|_| CheckpointError::Corrupt("the manifest is invalid"))?;
    let descriptors = image.files.descriptors.iter().filter_map(|descriptor| {
        let open_file = image.files.open_files.get(descriptor.open_file_index)?;
        let target = describe_open_file(&open_file.kind).to_owned();
        Some(DescriptorReport {
            fd: descriptor.fd,
            target,
        })
    });
    let threads = image.threads.into_iter();
    Ok(ProcessSummary {
        data_bytes: image.data_length,
        cpu_features: image.cpu_features,
        threads: threads
            .map(|thread| ThreadReport {
                id: thread.id,
                name: thread.name,
            })
            .collect(),
        descriptors: descriptors.collect(),
        mappings: image.mappings.into_iter().map(describe_mapping).collect(),
    })
}

fn describe_open_file(kind: &OpenFileKind) -> &str {
    match kind {
        OpenFileKind::Path { path, .. } => path,
        OpenFileKind::Output => "log output",
        OpenFileKind::PendingCall => "Runtime API connection",
        OpenFileKind::ResetConnection => "reset connection",
        OpenFileKind::ReplacedConnection { .. } => "replaced connection",
        OpenFileKind::Socket(_) => "socket",
        OpenFileKind::ChannelEnd { .. } => "pipe or socket pair",
        OpenFileKind::Epoll { .. } => "epoll",
        OpenFileKind::Event { .. } => "eventfd",
        OpenFileKind::Timer { .. } => "timerfd",
        OpenFileKind::Signal { .. } => "signalfd",
    }
}

fn describe_mapping(mapping: Mapping) -> MappingReport {
    let flags = [
        (libc::PROT_READ, 'r'),
        (libc::PROT_WRITE, 'w'),
        (libc::PROT_EXEC, 'x'),
    ];
    let format_flag =
        |(flag, letter): (i32, char)| match mapping.protection & u64::from(flag.cast_unsigned()) {
            0 => '-',
            _ => letter,
        };
    MappingReport {
        size_bytes: mapping.length,
        stored_bytes: mapping
            .extents
            .iter()
            .map(|extent| extent.length)
            .fold(0, u64::saturating_add),
        protection: flags.into_iter().map(format_flag).collect(),
        path: match mapping.backing {
            Backing::Zeros => None,
            Backing::RootFile { path, .. } | Backing::TmpFile { path, .. } => Some(path),
        },
    }
}
