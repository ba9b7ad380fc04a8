//! Hides the WAL that a rewind does not need. `pg_rewind` copies every file in its source's `pg_wal`, which
//! has all retained and all recycled segments.

use std::ffi::{CStr, c_char, c_void};

use super::{RTLD_DEFAULT, dlsym, get_guard};

/// A session with this `application_name`, followed by the numbers of a first and a last segment, lists no
/// other segments. A number is the last 16 digits of a segment's name.
pub const REWIND_SESSION_PREFIX: &str = "clonesafe rewind ";
/// The offset of `d_name` in `struct dirent`.
const NAME_OFFSET: usize = 19;

replace_function!([readdir, readdir64](directory: *mut c_void) -> *mut c_char, |original| {
    loop {
        let entry = original(directory);
        if entry.is_null() || is_hidden_segment(CStr::from_ptr(entry.add(NAME_OFFSET))) != Some(true) {
            return entry;
        }
    }
});

/// Returns `None` unless `name` starts with a segment's name, and this process serves a rewind.
fn is_hidden_segment(name: &CStr) -> Option<bool> {
    get_guard().filter(|guard| guard.store.is_server)?;
    let digits = name
        .to_bytes()
        .get(..24)
        .filter(|digits| digits.iter().all(u8::is_ascii_hexdigit))?;
    // SAFETY: The server exports this variable, which is null or a C string, and only this thread changes it.
    let session_name = unsafe {
        let variable = dlsym(RTLD_DEFAULT, c"application_name".as_ptr()).cast::<*const c_char>();
        CStr::from_ptr(*variable.as_ref().filter(|text| !text.is_null())?)
    };
    let numbers = session_name
        .to_bytes()
        .strip_prefix(REWIND_SESSION_PREFIX.as_bytes())?;
    let (first_number, last_number) = numbers.split_at_checked(16)?;
    Some(!(first_number..=last_number).contains(&&digits[8..]))
}
