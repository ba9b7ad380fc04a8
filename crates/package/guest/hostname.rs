//! The name service `clonesafe` of nsswitch.conf(5), which resolves only the hostname.

use core::ffi::{c_char, c_int};
use core::ptr::null;

/// As on Debian. 127.0.0.1 resolves back to `localhost`.
const ADDRESS: [u8; 4] = [127, 0, 1, 1];
const AF_INET: c_int = 2;
const ERANGE: c_int = 34;
/// Values of `enum nss_status`.
const TRY_AGAIN: c_int = -2;
const NOT_FOUND: c_int = 0;
const SUCCESS: c_int = 1;
/// Values of `h_errno`.
const NETDB_INTERNAL: c_int = -1;
const HOST_NOT_FOUND: c_int = 1;

type Hostname = [c_char; 65];

/// `struct hostent`.
#[repr(C)]
struct HostEntry {
    name: *const Hostname,
    aliases: *const *const [u8; 4],
    family: c_int,
    address_length: c_int,
    addresses: *const *const [u8; 4],
}

/// What a [`HostEntry`] points to.
struct EntryData {
    /// Its terminator is also the empty list of aliases.
    addresses: [*const [u8; 4]; 2],
    address: [u8; 4],
    name: Hostname,
}

unsafe extern "C" {
    fn gethostname(name: &mut Hostname, length: usize) -> c_int;
    fn strcasecmp(first: *const c_char, second: &Hostname) -> c_int;
}

fn get_hostname() -> Hostname {
    let mut name = [0; _];
    // SAFETY: the length is that of `name`, which holds any hostname and its terminator.
    unsafe { gethostname(&mut name, size_of::<Hostname>()) };
    name
}

/// # Safety
///
/// `buffer` must have `length` writable bytes.
unsafe fn write_result(
    is_found: bool,
    entry: &mut HostEntry,
    buffer: *mut u8,
    length: usize,
    errno: &mut c_int,
    host_errno: &mut c_int,
) -> c_int {
    if !is_found {
        *host_errno = HOST_NOT_FOUND;
        return NOT_FOUND;
    }
    let offset = buffer.align_offset(align_of::<EntryData>());
    if length < offset + size_of::<EntryData>() {
        (*errno, *host_errno) = (ERANGE, NETDB_INTERNAL);
        return TRY_AGAIN;
    }
    // SAFETY: `data` is aligned, and lies within the buffer.
    unsafe {
        let data = buffer.add(offset).cast::<EntryData>();
        data.write(EntryData {
            addresses: [&raw const (*data).address, null()],
            address: ADDRESS,
            name: get_hostname(),
        });
        *entry = HostEntry {
            name: &raw const (*data).name,
            aliases: &raw const (*data).addresses[1],
            family: AF_INET,
            address_length: 4,
            addresses: &raw const (*data).addresses[0],
        };
    }
    SUCCESS
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _nss_clonesafe_gethostbyname2_r(
    name: *const c_char,
    family: c_int,
    entry: &mut HostEntry,
    buffer: *mut u8,
    length: usize,
    errno: &mut c_int,
    host_errno: &mut c_int,
) -> c_int {
    // SAFETY: glibc passes a C string, and a buffer with its length.
    unsafe {
        let is_found = family == AF_INET && strcasecmp(name, &get_hostname()) == 0;
        write_result(is_found, entry, buffer, length, errno, host_errno)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _nss_clonesafe_gethostbyname_r(
    name: *const c_char,
    entry: &mut HostEntry,
    buffer: *mut u8,
    length: usize,
    errno: &mut c_int,
    host_errno: &mut c_int,
) -> c_int {
    // SAFETY: the preconditions are the same.
    unsafe {
        _nss_clonesafe_gethostbyname2_r(name, AF_INET, entry, buffer, length, errno, host_errno)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _nss_clonesafe_gethostbyaddr_r(
    address: &[u8; 4],
    _address_length: u32,
    family: c_int,
    entry: &mut HostEntry,
    buffer: *mut u8,
    length: usize,
    errno: &mut c_int,
    host_errno: &mut c_int,
) -> c_int {
    let is_found = family == AF_INET && *address == ADDRESS;
    // SAFETY: glibc passes a buffer with its length.
    unsafe { write_result(is_found, entry, buffer, length, errno, host_errno) }
}
