//! The JVM's defaults. `journal/decisions/java-runtime.md` has the measurements that chose them.

use crate::Manifest;

/// With one arena that is never trimmed, glibc makes no memory call on the image's mappings.
pub(super) const ENVIRONMENT: [(&str, &str); 2] = [
    ("MALLOC_ARENA_MAX", "1"),
    ("MALLOC_TRIM_THRESHOLD_", "67108864"),
];

/// HikariCP's own defaults keep ten connections, and replace all of them in each worker of an image
/// that is older than 30 minutes. Version 2 takes `minimumIdle` for the maximum unless that is set too.
pub(super) const POOL_DEFAULTS: &str = "minimumIdle=1\nmaximumPoolSize=10\nmaxLifetime=0\n";

const FLAGS: &[&str] = &[
    "+UnlockDiagnosticVMOptions",
    "+UnlockExperimentalVMOptions",
    // The time-stamp counter differs between hosts.
    "-UseFastUnorderedTimeStamps",
    // G1 marks in a bitmap. The serial collector writes to every object, which copies the image.
    "+UseG1GC",
    "G1HeapRegionSize=2m",
    // `JvmTuning.java` sizes the heap for this fixed percentage. It grows only when it is full.
    "-G1UseAdaptiveIHOP",
    "InitiatingHeapOccupancyPercent=70",
    "G1ExpandByPercentOfAvailable=0",
    // Tier 1 code updates no profile, and is never compiled again.
    "TieredStopAtLevel=1",
    // A second compiler thread would find itself idle, and exit, in every worker.
    "CICompilerCount=1",
    // Each of these saves every worker a thread, a timer or a copy of a file.
    "+DisableAttachMechanism",
    "+ReduceSignalUsage",
    "-UsePerfData",
    "GuaranteedSafepointInterval=0",
    // The interpreter checks a method's threshold after every 2^4 calls.
    "Tier0InvokeNotifyFreqLog=4",
    // Compiled code would have a copy of the constants that `ObjectIds.java` replaces.
    "CompileCommand=quiet",
    "CompileCommand=exclude,org/bson/types/ObjectId.*",
];

/// Returns the content of the file for `-XX:Flags`.
pub(super) fn format_flags(manifest: &Manifest) -> String {
    let config = manifest.create_function_config();
    let init_memory_mib = manifest
        .create_build_config(Vec::new(), &[])
        .init_memory_mib;
    let max_heap_mib = init_memory_mib.max(config.memory_mib) / 4 * 3;
    // A worker that runs for long writes to the whole young generation.
    let young_mib = config.memory_mib.div_ceil(8);
    let sizes = [
        format!(
            "ActiveProcessorCount={}",
            config.cpu_millicores.div_ceil(1000)
        ),
        format!("MaxHeapSize={max_heap_mib}m"),
        format!("MinHeapSize={}m", 4 * young_mib),
        format!("InitialHeapSize={}m", 4 * young_mib),
        format!("NewSize={young_mib}m"),
        format!("MaxNewSize={young_mib}m"),
    ];
    format!("{}\n{}\n", FLAGS.join("\n"), sizes.join("\n"))
}
