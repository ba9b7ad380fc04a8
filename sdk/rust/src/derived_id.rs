//! IDs that are the same in every execution of a request.

use sha1_smol::Sha1;

use crate::Context;

const URL_NAMESPACE: u128 = 0x6ba7b811_9dad_11d1_80b4_00c04fd430c8;

/// Returns a UUID that depends only on the function's name, the request ID and `label`. Send it as
/// another service's idempotency key. It is predictable, so it is not a secret.
pub fn derive_id(context: &Context, label: &str) -> String {
    let Context {
        function_name,
        request_id,
        ..
    } = context;
    compute_uuid_v5(&format!("clonesafe:{function_name} {request_id} {label}"))
}

fn compute_uuid_v5(name: &str) -> String {
    let mut bytes = Sha1::from([&URL_NAMESPACE.to_be_bytes(), name.as_bytes()].concat())
        .digest()
        .bytes();
    bytes[6] = bytes[6] & 0x0f | 0x50;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    let groups = [0..4, 4..6, 6..8, 8..10, 10..16];
    groups
        .map(|range| String::from_iter(bytes[range].iter().map(|byte| format!("{byte:02x}"))))
        .join("-")
}
