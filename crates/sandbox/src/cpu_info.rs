//! The guest's `/proc/cpuinfo`, from which some libraries size their thread pools.

use std::fs;
use std::path::Path;

use crate::error::{Context, SystemError};

/// Makes `/proc/cpuinfo` of a prepared root filesystem show at most `cpu_count` processors.
pub fn limit_cpu_info(root: &Path, cpu_count: usize) -> Result<(), SystemError> {
    let path = root.join("proc/cpuinfo");
    fs::read_to_string(&path)
        .and_then(|text| fs::write(&path, keep_processors(&text, cpu_count)))
        .context("write the guest's /proc/cpuinfo")
}

fn keep_processors(cpu_info: &str, max_count: usize) -> String {
    let processors: Vec<_> = cpu_info.split_inclusive("\n\n").take(max_count).collect();
    let convert_line = |line: &str| match line.split_once(':') {
        Some((name, _)) if matches!(name.trim(), "siblings" | "cpu cores") => {
            format!("{name}: {}\n", processors.len())
        }
        _ => format!("{line}\n"),
    };
    processors.concat().lines().map(convert_line).collect()
}
