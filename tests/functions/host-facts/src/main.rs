//! The request names a check. `HAZARD` names a further step of the initialization.

use std::arch::asm;
use std::arch::x86_64::{__cpuid, _rdtsc};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{hint, mem, ptr, thread};

use clonesafe_sdk::{Error, Function};
use serde_json::{Value, json};

const AT_RSEQ_FEATURE_SIZE: u64 = 27;

static CALIBRATION: OnceLock<(u64, f64)> = OnceLock::new();
static BACKGROUND_CPUID_COUNT: AtomicU64 = AtomicU64::new(0);

struct State {
    start_time: quanta::Instant,
    segfault_handler: usize,
}

fn main() -> Result<(), Error> {
    Function::init(initialize_state)?.run(|state, check: String, _| run_check(state, &check))
}

fn initialize_state() -> Result<State, Error> {
    match std::env::var("HAZARD").as_deref() {
        Ok("calibration") => calibrate_counter(),
        Ok("lazy_binding") => assert_eq!(bind_symbol_with_full_registers(), 0x41),
        Ok("rseq") => register_extended_rseq(),
        _ => {}
    }
    let segfault_handler = read_segfault_handler();
    thread::spawn(execute_cpuid_periodically);
    while BACKGROUND_CPUID_COUNT.load(SeqCst) == 0 {
        thread::sleep(Duration::from_millis(1));
    }
    let start_time = quanta::Instant::now();
    thread::spawn(start_threads_repeatedly);
    Ok(State {
        start_time,
        segfault_handler,
    })
}

fn run_check(state: &State, check: &str) -> Result<Value, Error> {
    Ok(match check {
        "clocks" => json!({
            "quanta_age_days": state.start_time.elapsed().as_secs() / 86_400,
            "uses_tsc": [fastant::is_tsc_available(), minstant::is_tsc_available()],
        }),
        // SAFETY: getauxval only reads the auxiliary vector.
        "auxiliary_vector" => json!(
            [AT_RSEQ_FEATURE_SIZE, libc::AT_MINSIGSTKSZ].map(|key| unsafe { libc::getauxval(key) })
        ),
        "segfault_handler" => json!(
            state.segfault_handler != libc::SIG_DFL
                && state.segfault_handler == read_segfault_handler()
        ),
        "lazy_binding" => json!(bind_symbol_with_full_registers()),
        _ => return Err("unknown check".into()),
    })
}

/// Runs up to the checkpoint with all signals blocked, as the threads of compression libraries do.
fn execute_cpuid_periodically() {
    // SAFETY: sigfillset initializes the set.
    unsafe {
        let mut signals = mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::pthread_sigmask(libc::SIG_SETMASK, &signals, ptr::null_mut());
    }
    loop {
        hint::black_box(__cpuid(0));
        BACKGROUND_CPUID_COUNT.fetch_add(1, SeqCst);
        thread::sleep(Duration::from_millis(2));
    }
}

/// Overlaps the start of the checkpoint, so that the host is busy with new threads then.
fn start_threads_repeatedly() {
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_millis(200) {
        thread::spawn(|| {}).join().unwrap();
    }
}

fn read_segfault_handler() -> usize {
    // SAFETY: the structure holds only integers, and the call writes exactly one.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGSEGV, ptr::null(), &mut action);
        action.sa_sigaction
    }
}

/// Returns `toascii(0xc1)`. The dynamic loader first saves the vector registers on the stack, in an
/// area whose size it has computed at startup.
fn bind_symbol_with_full_registers() -> u32 {
    let result;
    // SAFETY: the code follows the C calling convention, and the tests run it only with AVX2.
    unsafe {
        asm!(
            ".irp index, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15",
            "vpcmpeqd ymm\\index, ymm0, ymm0",
            ".endr",
            "call toascii@PLT",
            in("edi") 0xc1,
            lateout("eax") result,
            clobber_abi("C"),
        );
    }
    result
}

fn calibrate_counter() {
    // SAFETY: every x86-64 processor has RDTSC.
    let read_clocks = || (Instant::now(), unsafe { _rdtsc() }, Instant::now());
    let read_sample = || {
        let samples = (0..8).map(|_| read_clocks());
        samples.min_by_key(|(start, _, end)| *end - *start).unwrap()
    };
    let (start_time, start_ticks, _) = read_sample();
    thread::sleep(Duration::from_millis(20));
    let (end_time, end_ticks, _) = read_sample();
    let ns_per_tick = (end_time - start_time).as_nanos() as f64 / (end_ticks - start_ticks) as f64;
    hint::black_box(CALIBRATION.get_or_init(|| (start_ticks, ns_per_tick)));
}

/// Needs `GLIBC_TUNABLES=glibc.pthread.rseq=0`.
fn register_extended_rseq() {
    #[repr(align(256))]
    struct Area([u8; 256]);
    let area = &mut Box::leak(Box::new(Area([0; 256]))).0;
    // SAFETY: the area is never freed, and only the kernel accesses it.
    let result = unsafe { libc::syscall(libc::SYS_rseq, area.as_mut_ptr(), area.len(), 0, 0) };
    assert_eq!(result, 0);
}
