//! Draws from generators that were seeded before the checkpoint, under the unmodified AWS runtime.

use std::collections::BTreeMap;
use std::sync::Mutex;

use lambda_runtime::{Error, LambdaEvent, service_fn};
use rand_0_8::{RngCore as _, SeedableRng as _};
use rand_0_9::{RngCore as _, SeedableRng as _};
use rand_0_10::{Rng as _, SeedableRng as _};
use rand_chacha::{ChaCha8Rng, ChaCha20Rng};
use serde_json::Value;

type Draw = Box<dyn FnMut() -> u64 + Send>;
type DrawFunction = fn() -> u64;

/// `Mutex` leaves its content aligned as far as the content's own type requires.
macro_rules! store_generator {
    ($generator:expr) => {{
        let generator = Mutex::new($generator);
        Box::new(move || generator.lock().unwrap().next_u64()) as Draw
    }};
}

fn create_stored_generators() -> [(&'static str, Draw); 5] {
    let mut stream_generator = ChaCha20Rng::from_os_rng();
    stream_generator.set_stream(1);
    [
        (
            "0_8",
            store_generator!(rand_0_8::rngs::StdRng::from_entropy()),
        ),
        (
            "0_9",
            store_generator!(rand_0_9::rngs::StdRng::from_os_rng()),
        ),
        (
            "0_10",
            store_generator!(rand_0_10::make_rng::<rand_0_10::rngs::StdRng>()),
        ),
        ("chacha8", store_generator!(ChaCha8Rng::from_os_rng())),
        ("chacha20", store_generator!(stream_generator)),
    ]
}

/// Returns generators of `$generator_type` at various positions in their streams.
macro_rules! create_repositioned_generators {
    ($generator_type:ty) => {
        create_repositioned_generators!($generator_type, |_| true)
    };
    ($generator_type:ty, $is_included:expr) => {{
        let seek_functions: [(&str, fn(&mut $generator_type)); 8] = [
            ("new", |_| {}),
            ("drawn", |generator| generator.fill_bytes(&mut [0; 8])),
            ("drained", |generator| {
                generator.set_stream(3);
                generator.fill_bytes(&mut [0; 256]);
                generator.set_stream(1);
            }),
            ("word", |generator| generator.set_word_pos(1000)),
            ("block", |generator| generator.set_word_pos(16)),
            ("far", |generator| {
                generator.set_stream(u64::MAX / 3);
                generator.set_word_pos(1 << 66);
            }),
            ("late_stream", |generator| {
                generator.fill_bytes(&mut [0; 64]);
                generator.set_stream(1);
            }),
            ("rewound", |generator| {
                generator.fill_bytes(&mut [0; 300]);
                generator.set_word_pos(0);
            }),
        ];
        let seek_functions = (seek_functions.into_iter()).filter(|(name, _)| $is_included(*name));
        seek_functions.map(|(name, seek)| {
            let mut generator = <$generator_type>::from_seed(rand_0_9::random());
            seek(&mut generator);
            (name, store_generator!(generator))
        })
    }};
}

/// The runtime has one thread, so nothing else calls these functions of the C library.
const PROCESS_GENERATORS: [(&str, DrawFunction); 4] = [
    // These IDs start with four bytes of the time.
    ("bson", || {
        u64::from_be_bytes(*bson::oid::ObjectId::new().bytes().last_chunk().unwrap())
    }),
    ("xid", || {
        u64::from_be_bytes(*xid::new().as_bytes().last_chunk().unwrap())
    }),
    // SAFETY: see above.
    ("libc_rand", || unsafe {
        (libc::rand() as u64) << 32 | libc::rand() as u64
    }),
    // SAFETY: see above.
    ("libc_drand48", || unsafe { libc::drand48() }.to_bits()),
];

const THREAD_GENERATORS: [(&str, DrawFunction); 4] = [
    ("0_8", rand_0_8::random),
    ("0_9", rand_0_9::random),
    ("0_10", rand_0_10::random),
    ("fastrand", || fastrand::u64(..)),
];

/// Each has a thread of its own, whose generator has an empty buffer after the first function.
const IDLE_THREAD_GENERATORS: [(&str, fn(), DrawFunction); 5] = [
    (
        "idle_0_8",
        || drop(rand_0_8::thread_rng()),
        rand_0_8::random,
    ),
    ("idle_0_9", || drop(rand_0_9::rng()), rand_0_9::random),
    ("idle_0_10", || drop(rand_0_10::rng()), rand_0_10::random),
    (
        "reseeded_0_9",
        || {
            rand_0_9::random::<u64>();
            rand_0_9::rng().reseed().unwrap();
        },
        rand_0_9::random,
    ),
    (
        "reseeded_0_10",
        || {
            rand_0_10::random::<u64>();
            rand_0_10::rng().reseed().unwrap();
        },
        rand_0_10::random,
    ),
];

/// Has the layout of a new generator of `rand_chacha` 0.10 if `id` is 64.
#[repr(C, align(16))]
struct KeyRecord {
    id: u32,
    label: [u8; 252],
    key: [u8; 32],
    use_counts: [u64; 2],
}

/// Returns a state with an empty buffer, which holds no output that a restore can compute.
fn create_unproven_state(name: &str) -> Option<Draw> {
    match name {
        "late_seek" | "constant" => {
            let seed = match name {
                "constant" => *b"\xffanother constant, 0123456789ABC",
                _ => rand_0_9::random(),
            };
            let mut generator = rand_chacha_0_10::ChaCha20Rng::from_seed(seed);
            generator.fill_bytes(&mut [0; 8192]);
            generator.set_word_pos(0);
            Some(store_generator!(generator))
        }
        "large_counter" => {
            let mut generator = rand_chacha_0_10::ChaCha20Rng::from_seed(rand_0_9::random());
            generator.set_word_pos(0x0123_4567_89ab_cdef << 4);
            Some(store_generator!(generator))
        }
        "large_stream" => {
            let mut generator = ChaCha20Rng::from_os_rng();
            generator.set_stream(1000);
            generator.fill_bytes(&mut [0; 256]);
            generator.set_stream(1);
            Some(store_generator!(generator))
        }
        // The destination sends the number of earlier initializations.
        "early_table" => {
            let stream = std::net::TcpStream::connect("counter.test:80").unwrap();
            let index: u32 = std::io::read_to_string(stream).unwrap().parse().unwrap();
            (index < 4).then(|| create_unproven_state("table"))?
        }
        "table" => {
            let records = Vec::from_iter((64..65).map(|id| KeyRecord {
                id,
                label: [0; 252],
                key: rand_0_9::random(),
                use_counts: [0; 2],
            }));
            Some(Box::new(move || {
                u64::from_le_bytes(*records[0].key.last_chunk().unwrap())
            }))
        }
        _ => None,
    }
}

fn create_generators() -> BTreeMap<String, Draw> {
    let mut generators = BTreeMap::<String, Draw>::new();
    let extra_state = std::env::var("EXTRA_STATE").unwrap_or_default();
    for (name, draw) in create_stored_generators() {
        generators.insert(format!("used_{name}"), draw);
    }
    for (name, draw) in PROCESS_GENERATORS {
        generators.insert(name.to_owned(), Box::new(draw));
    }
    for (name, draw) in THREAD_GENERATORS {
        generators.insert(format!("thread_{name}"), Box::new(draw));
        let draw_in_pool = move || rayon::broadcast(|_| draw())[0];
        generators.insert(format!("pool_{name}"), Box::new(draw_in_pool));
    }
    let constant_generator =
        store_generator!(ChaCha20Rng::from_seed(*b"a constant seed, 0123456789ABCDE"));
    generators.insert("constant_used".to_owned(), constant_generator);
    for draw in generators.values_mut() {
        draw();
    }
    for (name, draw) in create_stored_generators() {
        generators.insert(format!("unused_{name}"), draw);
    }
    for (name, draw) in create_repositioned_generators!(ChaCha20Rng) {
        generators.insert(format!("{name}_0_9"), draw);
    }
    for (name, draw) in create_repositioned_generators!(chacha20::ChaCha20Rng) {
        generators.insert(format!("{name}_0_10"), draw);
    }
    // These have produced no output, so `deploy` refuses them.
    let is_included = |name| !["new", "block", "far"].contains(&name) || name == extra_state;
    for (name, draw) in create_repositioned_generators!(rand_chacha_0_10::ChaCha20Rng, is_included)
    {
        generators.insert(format!("{name}_chacha_0_10"), draw);
    }
    for (name, prepare, draw) in IDLE_THREAD_GENERATORS {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        let pool = pool.unwrap();
        pool.install(prepare);
        generators.insert(name.to_owned(), Box::new(move || pool.install(draw)));
    }
    let constant_generator = store_generator!(rand_0_10::rngs::StdRng::seed_from_u64(42));
    generators.insert("constant_unused".to_owned(), constant_generator);
    generators.extend(create_unproven_state(&extra_state).map(|draw| (extra_state, draw)));
    generators
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let generators = &Mutex::new(create_generators());
    let draw_values = move |_: LambdaEvent<Value>| async move {
        let mut generators = generators.lock().unwrap();
        // The second value comes from the key, after the buffered output.
        let values = generators.iter_mut().flat_map(|(name, draw)| {
            let (first, later) = (draw(), (0..40).fold(0, |_, _| draw()));
            [
                (format!("{name}/first"), first.to_string()),
                (format!("{name}/later"), later.to_string()),
            ]
        });
        Ok::<_, Error>(BTreeMap::from_iter(values))
    };
    lambda_runtime::run(service_fn(draw_values)).await
}
