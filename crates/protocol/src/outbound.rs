//! Outbound destinations, and the addresses at which a guest reaches them.
//!
//! Those addresses are part of an image's `/etc/hosts` and memory, so their assignment can never
//! change.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::str::FromStr;

use crate::addresses::{AddressClass, classify_address};
use crate::rpc::FunctionConfig;

/// Each destination costs every resume one listener.
pub const MAX_DESTINATION_COUNT: usize = 32;
const MAX_NAME_LENGTH: usize = 253;
const RUNTIME_API_PORT: u16 = 9001;
pub const SQL_ENDPOINT_PORT: u16 = 5432;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutboundError {
    #[error(
        "expected HOST:PORT with a DNS name or an IPv4 address, such as \"api.example.com:443\""
    )]
    Malformed,
    #[error("{0} is not a unicast address outside the link-local range")]
    ForbiddenAddress(Ipv4Addr),
    #[error("a function can have at most {MAX_DESTINATION_COUNT} outbound destinations")]
    TooMany,
    #[error("the outbound destination {0} is listed twice, or the sandbox itself uses it")]
    AddressInUse(HostPort),
    #[error("connections_per_second of the outbound destination {0} must be greater than 0")]
    ZeroRate(HostPort),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HostPort {
    /// A lowercase DNS name or an IPv4 address.
    pub host: String,
    pub port: u16,
}

impl HostPort {
    /// Returns the address that `host` stands for without a lookup.
    pub fn find_literal_address(&self) -> Option<Ipv4Addr> {
        match self.host.as_str() {
            "localhost" => Some(Ipv4Addr::LOCALHOST),
            host => host.parse().ok(),
        }
    }
}

impl FromStr for HostPort {
    type Err = OutboundError;

    fn from_str(text: &str) -> Result<Self, OutboundError> {
        let parse_fields = || {
            let (host, port) = text.trim().split_once(':')?;
            let port = port.parse().ok().filter(|port| *port > 0)?;
            let host = host.to_ascii_lowercase();
            Some(Self { host, port })
        };
        let parsed = parse_fields().ok_or(OutboundError::Malformed)?;
        match parsed.find_literal_address() {
            Some(address) if classify_address(address.into()) == AddressClass::Forbidden => {
                Err(OutboundError::ForbiddenAddress(address))
            }
            None if !is_dns_name(&parsed.host) => Err(OutboundError::Malformed),
            _ => Ok(parsed),
        }
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// The last label starts with a letter, since resolvers read `0x7f.1` as an address.
fn is_dns_name(name: &str) -> bool {
    let is_label = |label: &str| {
        let is_label_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        !label.is_empty() && label.bytes().all(is_label_byte)
    };
    let last_label = name.rsplit('.').next().unwrap_or_default();
    name.len() <= MAX_NAME_LENGTH
        && name.split('.').all(is_label)
        && last_label.starts_with(|character: char| character.is_ascii_alphabetic())
}

/// A validated destination.
#[derive(Clone, Debug)]
pub struct Destination {
    /// What the function connects to.
    pub name: HostPort,
    /// Where `name` leads inside the sandbox.
    pub guest_address: SocketAddrV4,
    /// What the host connects to.
    pub target: HostPort,
    pub connections_per_second: u32,
    pub allows_probes: bool,
}

pub fn parse_destinations(config: &FunctionConfig) -> Result<Vec<Destination>, OutboundError> {
    if config.outbound.len() > MAX_DESTINATION_COUNT {
        return Err(OutboundError::TooMany);
    }
    let mut destinations: Vec<Destination> = Vec::new();
    for (number, entry) in (1..).zip(&config.outbound) {
        let name: HostPort = entry.destination.parse()?;
        let earlier = destinations
            .iter()
            .find(|other| other.name.host == name.host);
        let guest_ip = (name.find_literal_address())
            .or(earlier.map(|other| *other.guest_address.ip()))
            .unwrap_or(Ipv4Addr::new(127, 1, 0, number));
        let guest_address = SocketAddrV4::new(guest_ip, name.port);
        let is_reserved = guest_ip == Ipv4Addr::LOCALHOST
            && (name.port == RUNTIME_API_PORT
                || name.port == SQL_ENDPOINT_PORT && config.has_sql_endpoint);
        let is_same = |other: &Destination| other.guest_address == guest_address;
        if is_reserved || destinations.iter().any(is_same) {
            return Err(OutboundError::AddressInUse(name));
        }
        if entry.connections_per_second == 0 {
            return Err(OutboundError::ZeroRate(name));
        }
        let target = entry.connect_to.as_ref().unwrap_or(&entry.destination);
        destinations.push(Destination {
            name,
            guest_address,
            target: target.parse()?,
            connections_per_second: entry.connections_per_second,
            allows_probes: entry.allows_probes,
        });
    }
    Ok(destinations)
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;
    use crate::rpc::OutboundDestination;

    fn parse_names(names: &[impl ToString]) -> Result<Vec<Destination>, OutboundError> {
        let outbound = names.iter().map(|name| OutboundDestination {
            destination: name.to_string(),
            connections_per_second: 1,
            ..OutboundDestination::default()
        });
        parse_destinations(&FunctionConfig {
            outbound: outbound.collect(),
            has_sql_endpoint: true,
            ..FunctionConfig::default()
        })
    }

    #[test]
    fn guest_addresses_are_stable() {
        let names = [
            " A.test:443",
            "b.test:443",
            "a.test:80",
            "10.1.2.3:5",
            "localhost:80",
        ];
        let addresses = parse_names(&names).unwrap().into_iter();
        let addresses: Vec<_> = addresses
            .map(|item| item.guest_address.to_string())
            .collect();
        let expected = [
            "127.1.0.1:443",
            "127.1.0.2:443",
            "127.1.0.1:80",
            "10.1.2.3:5",
            "127.0.0.1:80",
        ];
        assert_eq!(addresses, expected);
    }

    #[test]
    fn invalid_destinations_are_rejected() {
        for (names, expected) in [
            (&["https://a.test"][..], "expected HOST:PORT"),
            (&["a.test"], "expected HOST:PORT"),
            (&["a.test:0"], "expected HOST:PORT"),
            (&["*.test:443"], "expected HOST:PORT"),
            (&["a.test\nb.test:443"], "expected HOST:PORT"),
            (&["0x7f.1:443"], "expected HOST:PORT"),
            (&["169.254.0.1:80"], "link-local"),
            (&["0.0.0.0:80"], "unicast"),
            (&["a.test:443", "A.TEST:443"], "twice"),
            (&["localhost:9001"], "sandbox"),
            (&["127.0.0.1:5432"], "sandbox"),
            (&["a.test:1"; MAX_DESTINATION_COUNT + 1], "at most"),
        ] {
            let message = parse_names(names).unwrap_err().to_string();
            assert!(message.contains(expected), "{names:?}: {message}");
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn each_name_has_one_address_and_each_listener_one_destination(
            names in prop::collection::vec(r"([a-cA]|127\.1\.0\.[1-3]|\PC{0,3}):[1-3]", 0..5),
        ) {
            let destinations = parse_names(&names).unwrap_or_default();
            for (index, first) in destinations.iter().enumerate() {
                assert_eq!(first.name.to_string().parse().as_ref(), Ok(&first.name));
                for second in &destinations[..index] {
                    assert_ne!(first.guest_address, second.guest_address);
                    let is_same_ip = first.guest_address.ip() == second.guest_address.ip();
                    assert!(first.name.host != second.name.host || is_same_ip);
                }
            }
        }
    }
}
