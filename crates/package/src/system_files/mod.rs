//! The system files that libraries expect.

mod guest_library;

use std::path::{Path, PathBuf};

use clonesafe_image::{SourceEntry, SourceFile};
use clonesafe_protocol::outbound::parse_destinations;

use self::guest_library::add_guest_library;
use crate::bundle::Bundle;
use crate::{Manifest, PackageError};

const HOSTS_PATH: &str = "/etc/hosts";
const SHELL_PATH: &str = "/bin/sh";

pub(crate) const CERTIFICATE_PATH: &str = "/etc/ssl/certs/ca-certificates.crt";

pub(crate) const TIME_ZONE_DIRECTORY: &str = "/usr/share/zoneinfo";

/// Where distributions keep their CA certificates.
const CERTIFICATE_DISK_PATHS: [&str; 4] = [
    CERTIFICATE_PATH,
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/ssl/ca-bundle.pem",
    "/etc/ssl/cert.pem",
];

/// The host sets `LANG` to this locale.
const LOCALE_DIRECTORY: &str = "/usr/lib/locale/C.utf8";

const GENERATED_FILES: [(&str, &str); 3] = [
    (
        "/etc/passwd",
        "root:x:0:0:root:/:/sbin/nologin\nfunction:x:1000:1000:function:/tmp:/sbin/nologin\n",
    ),
    ("/etc/group", "root:x:0:\nfunction:x:1000:\n"),
    (
        "/etc/nsswitch.conf",
        "passwd: files\ngroup: files\nhosts: files clonesafe dns\n",
    ),
];

pub(crate) fn add_system_files(bundle: &mut Bundle) -> Result<(), PackageError> {
    for (path, text) in GENERATED_FILES {
        bundle.add_text_file(path, text)?;
    }
    bundle.add_file(SHELL_PATH, SHELL_PATH.as_ref())?;
    let mut script = SourceFile::from_memory(include_str!("ldconfig.sh"));
    script.attributes.mode = 0o755;
    bundle.add_entry("/sbin/ldconfig", SourceEntry::File(script))?;
    if Path::new(LOCALE_DIRECTORY).is_dir() {
        bundle.add_recursively(LOCALE_DIRECTORY, LOCALE_DIRECTORY.as_ref(), |_| false)?;
    }
    match CERTIFICATE_DISK_PATHS
        .iter()
        .map(Path::new)
        .find(|path| path.is_file())
    {
        Some(disk_path) => bundle.add_file(CERTIFICATE_PATH, disk_path),
        None => Ok(()),
    }
}

/// Adds the first directory of time zones in `search_path`, or else the distribution's.
pub(crate) fn add_time_zones(
    bundle: &mut Bundle,
    search_path: impl IntoIterator<Item = PathBuf>,
) -> Result<(), PackageError> {
    let mut directories = search_path.into_iter().chain([TIME_ZONE_DIRECTORY.into()]);
    let Some(disk_path) = directories.find(|directory| directory.is_dir()) else {
        return Ok(());
    };
    bundle.add_recursively(TIME_ZONE_DIRECTORY, &disk_path, |entry| {
        matches!(
            entry.file_name().to_str(),
            Some("localtime" | "posix" | "right")
        )
    })
}

/// Makes `localhost`, the worker's hostname and each outbound destination's name resolve. A pinned root
/// filesystem gets no library for the hostname, and keeps its entries unless a destination has a name.
pub(crate) fn add_hosts_file(bundle: &mut Bundle, manifest: &Manifest) -> Result<(), PackageError> {
    if manifest.root_filesystem.is_none() {
        add_guest_library(
            bundle,
            &manifest.create_build_config(manifest.get_command(), &[]),
        )?;
    }
    let destinations = parse_destinations(&manifest.create_function_config());
    let mut lines: String = (destinations.into_iter().flatten())
        .filter(|destination| destination.name.find_literal_address().is_none())
        .map(|destination| {
            format!(
                "{} {}\n",
                destination.guest_address.ip(),
                destination.name.host
            )
        })
        .collect();
    if lines.is_empty() && manifest.root_filesystem.is_some() {
        // The file is empty in the output of `docker export`.
        if let Some(SourceEntry::File(file)) = bundle.tree.get_entry(HOSTS_PATH.as_ref()) {
            lines = String::from_utf8_lossy(&file.read_content()?).into();
        }
        let entries = lines.lines().filter_map(|line| line.split('#').next());
        if (entries.flat_map(str::split_whitespace)).any(|name| name == "localhost") {
            return Ok(());
        }
    }
    bundle.add_text_file(
        HOSTS_PATH,
        format!("127.0.0.1 localhost\n::1 localhost\n{lines}"),
    )
}
