//! The machines' zones, and the delay between them.

use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;

use super::cluster::split_name;
use super::machine::{Machine, RUN_DIRECTORY};
use super::process::run_script;

pub const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];
const DEVICE_NAME: &str = "delay0";

pub fn get_zone(machine_name: &str) -> &'static str {
    ZONE_NAMES[usize::from(split_name(machine_name).1) % ZONE_NAMES.len()]
}

/// Routes the packets between zones through a process that delays them. The run's PID namespace ends it.
pub async fn delay_zone_links(machines: &[Machine], round_trip_time: Duration) -> Result<()> {
    let program = format!("{RUN_DIRECTORY}/delay_packets");
    std::fs::write(format!("{program}.c"), include_str!("delay_packets.c"))?;
    let mut script = format!(
        "cc -O2 -o {program} {program}.c; {program} {DEVICE_NAME} {}
         ip link set {DEVICE_NAME} up txqueuelen 10000
         echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter
         ip route add default dev {DEVICE_NAME} table 100\n",
        round_trip_time.as_micros() / 2
    );
    for Machine { name, .. } in machines {
        for peer in (machines.iter()).filter(|peer| get_zone(&peer.name) != get_zone(name)) {
            writeln!(
                script,
                "ip rule add iif {name} to {} table 100",
                peer.address
            )?;
        }
    }
    run_script(&script).await.map(drop)
}
