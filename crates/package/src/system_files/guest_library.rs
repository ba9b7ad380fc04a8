//! Adds the library of `crates/package/guest`.

use std::path::Path;

use clonesafe_image::{SourceEntry, SourceFile};
use clonesafe_protocol::rpc::BuildConfig;
use memchr::memmem;

use crate::PackageError;
use crate::bundle::{Bundle, TASK_DIRECTORY};

const FILE_NAME: &str = "libnss_clonesafe.so.2";
const CONTENT: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libnss_clonesafe.so"));

/// The last one is the function of Node that reads `/proc/self/stat`.
const PRELOAD_KEYWORDS: [&str; 3] = ["/dev/std", "/dev/fd/", "memoryUsage"];
/// A larger file is data.
const MAX_SEARCHED_FILE_SIZE: u64 = 64 << 20;

/// Puts the library beside glibc, where the loader finds it by its name.
pub(super) fn add_guest_library(
    bundle: &mut Bundle,
    config: &BuildConfig,
) -> Result<(), PackageError> {
    let loader_path = Path::new("/lib64/ld-linux-x86-64.so.2");
    let Ok(disk_path) = loader_path.canonicalize() else {
        return Ok(());
    };
    let file = SourceEntry::File(SourceFile::from_memory(CONTENT));
    let path = disk_path.with_file_name(FILE_NAME);
    bundle.add_entry(&path, file)?;
    if needs_preload(bundle, config)? {
        bundle.add_text_file("/etc/ld.so.preload", format!("{}\n", path.display()))?;
    }
    Ok(())
}

/// Each mapping costs a system call when a slot is reset, so other functions do not load the library.
fn needs_preload(bundle: &Bundle, config: &BuildConfig) -> Result<bool, PackageError> {
    let has_keyword = |text: &[u8]| {
        (PRELOAD_KEYWORDS.iter()).any(|keyword| memmem::find(text, keyword.as_bytes()).is_some())
    };
    for (path, file) in bundle.tree.list_files() {
        let is_searched = Path::new("/").join(path).starts_with(TASK_DIRECTORY)
            && file.attributes.size <= MAX_SEARCHED_FILE_SIZE;
        if path.ends_with("psutil/_pslinux.py")
            || (is_searched && has_keyword(&file.read_content()?))
        {
            return Ok(true);
        }
    }
    let mut settings = config.command.iter().chain(config.environment.values());
    Ok(settings.any(|text| has_keyword(text.as_bytes())))
}
