//! The system files that libraries expect.

use std::path::{Path, PathBuf};

use clonesafe_protocol::outbound::parse_destinations;

use crate::bundle::Bundle;
use crate::{Manifest, PackageError};

const HOSTS_PATH: &str = "/etc/hosts";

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
        "passwd: files\ngroup: files\nhosts: files dns\n",
    ),
];

pub(crate) fn add_system_files(bundle: &mut Bundle) -> Result<(), PackageError> {
    for (path, text) in GENERATED_FILES {
        bundle.add_text_file(path, text)?;
    }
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

/// Makes each outbound destination's name resolve to its listener in the sandbox. A pinned root
/// filesystem stays as it is unless the function has such a name.
pub(crate) fn add_hosts_file(bundle: &mut Bundle, manifest: &Manifest) -> Result<(), PackageError> {
    let destinations = parse_destinations(&manifest.create_function_config());
    let lines: String = (destinations.into_iter().flatten())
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
        return Ok(());
    }
    bundle.add_text_file(
        HOSTS_PATH,
        format!("127.0.0.1 localhost\n::1 localhost\n{lines}"),
    )
}
