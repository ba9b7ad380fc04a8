//! A stored process, with a valid checksum. The input's first line is the manifest's JSON, in which
//! `VDSO` stands for this process's vDSO. The rest patches that vDSO, as a guest can.
#![no_main]

use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::{fs, io};

use clonesafe_checkpoint::{Image, MANIFEST_FILE_NAME, summarize_process};
use tempfile::TempDir;

static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().expect("create a directory"));
static VDSO: LazyLock<Vec<u8>> = LazyLock::new(|| read_vdso().expect("read the vDSO"));

fn read_vdso() -> Option<Vec<u8>> {
    let maps = fs::read_to_string("/proc/self/maps").ok()?;
    let line = maps.lines().find(|line| line.ends_with("[vdso]"))?;
    let addresses = line.split(['-', ' ']);
    let mut addresses = addresses.map(|text| u64::from_str_radix(text, 16).ok());
    let (start, end) = (addresses.next()??, addresses.next()??);
    let mut bytes = vec![0; usize::try_from(end - start).ok()?];
    let memory = fs::File::open("/proc/self/mem").ok()?;
    memory.read_exact_at(&mut bytes, start).ok()?;
    Some(bytes)
}

fn open_image(input: &[u8]) -> io::Result<()> {
    let _ = summarize_process(input);
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let json = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let mut vdso = VDSO.clone();
    for [low, high, value] in parts.next().unwrap_or_default().as_chunks().0 {
        vdso[usize::from(u16::from_le_bytes([*low, *high])) % VDSO.len()] = *value;
    }
    let json = json.replacen("VDSO", &hex::encode(vdso), 1);
    let checksum = blake3::hash(&[&2u32.to_le_bytes(), json.as_bytes()].concat());
    let manifest = format!("clonesafe-process 2 {checksum}\n{json}");
    if summarize_process(manifest.as_bytes()).is_ok() {
        fs::write(DIRECTORY.path().join(MANIFEST_FILE_NAME), manifest)?;
        fs::write(DIRECTORY.path().join("process.data"), [1; 8192])?;
        let _ = Image::open(DIRECTORY.path(), DIRECTORY.path());
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| open_image(input).expect("write the image"));
