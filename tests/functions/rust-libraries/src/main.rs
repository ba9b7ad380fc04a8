//! Uses each library during initialization and again in each request. It has no hook.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use clonesafe_sdk::{Error, Function};

unsafe extern "C" {
    safe fn random() -> std::ffi::c_long;
}

fn main() -> Result<(), Error> {
    Function::init(sample_generators)?.run(|_, _: serde_json::Value, _| sample_generators())
}

/// Each sample has at least 48 random bits and no timestamp, so a repeat is never a coincidence.
fn sample_generators() -> Result<BTreeMap<&'static str, String>, Error> {
    let mut aws_lc_bytes = [0; 16];
    aws_lc_rs::rand::fill(&mut aws_lc_bytes)?;
    let mut openssl_bytes = [0; 16];
    openssl::rand::rand_bytes(&mut openssl_bytes)?;
    let mut sdk_bytes = [0; 16];
    clonesafe_sdk::fill_random(&mut sdk_bytes);
    // SAFETY: Neither function has arguments, and only one thread calls them.
    let (rand, drand48) = unsafe { ([(); 3].map(|()| libc::rand()), libc::drand48()) };
    let samples: [(_, &dyn std::fmt::Debug); _] = [
        ("rand_0_8", &rand_0_8::random::<u128>()),
        ("rand_0_9", &rand_0_9::random::<u128>()),
        ("rand_0_10", &rand_0_10::random::<u128>()),
        ("uuid_v4", &uuid::Uuid::new_v4()),
        ("uuid_v7", &(uuid::Uuid::now_v7().as_u128() << 48)),
        ("ulid", &ulid::Ulid::generate().random()),
        ("hash_map", &HashMap::<u8, u8>::new().hasher().hash_one(0)),
        ("fastrand", &fastrand::u64(..)),
        ("aws_lc", &aws_lc_bytes),
        ("openssl", &openssl_bytes),
        ("libc_random", &[(); 3].map(|()| random())),
        ("libc_rand", &rand),
        ("libc_drand48", &drand48),
        ("sdk_random", &sdk_bytes),
        ("sdk_id", &clonesafe_sdk::generate_id()?),
        ("sdk_nonce", &clonesafe_sdk::generate_nonce()?),
    ];
    Ok(samples
        .map(|(name, value)| (name, format!("{value:?}")))
        .into())
}
