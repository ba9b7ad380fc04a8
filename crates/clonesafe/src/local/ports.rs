//! The ports of a local cluster, which are saved so that its URLs survive a restart.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clonesafe_transport::{ReservedPort, write_private_file};

/// The nodes of a cluster that was just killed may still be exiting.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// Ports by name. Those in use stay reserved while this value exists.
pub struct PortTable {
    path: PathBuf,
    ports: BTreeMap<String, u16>,
    reservations: Vec<ReservedPort>,
    /// The names whose ports this value has picked, and that no other file has.
    picked_names: Vec<String>,
}

impl PortTable {
    pub fn load(path: PathBuf) -> Result<Self> {
        let ports = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            content => content.and_then(|content| Ok(serde_json::from_slice(&content)?)),
        };
        Ok(Self {
            ports: ports.with_context(|| format!("cannot read {}", path.display()))?,
            path,
            reservations: Vec::new(),
            picked_names: Vec::new(),
        })
    }

    pub fn save_ports(&self) -> Result<()> {
        write_private_file(&self.path, &serde_json::to_vec_pretty(&self.ports)?)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn has_port(&self, name: &str) -> bool {
        self.ports.contains_key(name)
    }

    pub fn assign_port(&mut self, name: &str, port: u16) {
        self.ports.insert(name.to_owned(), port);
    }

    /// Keeps the port of `name` even if another process takes it.
    pub fn pin_port(&mut self, name: &str) {
        self.picked_names.retain(|other| other != name);
    }

    /// Forgets each newly picked port on which another process listens, and returns those ports. A
    /// reservation admits any server that sets `SO_REUSEADDR`. The nodes must have stopped.
    pub fn remove_taken_ports(&mut self) -> Result<Vec<u16>> {
        let is_taken = |name: &String, port: &mut u16| {
            self.picked_names.contains(name) && ReservedPort::reserve(*port).is_err()
        };
        let taken_ports = Vec::from_iter(self.ports.extract_if(.., is_taken).map(|(_, port)| port));
        if !taken_ports.is_empty() {
            self.save_ports()?;
        }
        Ok(taken_ports)
    }

    /// Reserves the port that `name` has, or a free one if it has none.
    pub fn reserve_port(&mut self, name: &str) -> Result<SocketAddr> {
        let start_time = Instant::now();
        loop {
            match self.try_reserve(name) {
                Err(_) if start_time.elapsed() < RELEASE_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                result => return result,
            }
        }
    }

    /// Like [`Self::reserve_port`], but accepts that the saved port is in use: processes of the
    /// previous database can outlive their supervisor, and the next start kills them.
    pub fn reserve_for_database(&mut self, name: &str) -> Result<SocketAddr> {
        self.try_reserve(name).or_else(|error| {
            let port = self.ports.get(name).ok_or(error)?;
            Ok((Ipv4Addr::LOCALHOST, *port).into())
        })
    }

    fn try_reserve(&mut self, name: &str) -> Result<SocketAddr> {
        let reservation = match self.ports.get(name) {
            None => {
                self.picked_names.push(name.to_owned());
                ReservedPort::pick().context("cannot find a free port")?
            }
            Some(port) => ReservedPort::reserve(*port).with_context(|| {
                let remedy = if self.path.exists() {
                    format!("change it in {}", self.path.display())
                } else {
                    "pass another --port (0 picks a free one)".to_owned()
                };
                format!("cannot use port {port} for {name}; free the port, or {remedy}")
            })?,
        };
        let address = reservation.get_address();
        self.assign_port(name, address.port());
        self.reservations.push(reservation);
        Ok(address)
    }
}
