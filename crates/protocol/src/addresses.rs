//! The IP addresses that outbound connections and webhooks may reach.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressClass {
    Public,
    /// A unicast address that the internet does not route.
    Private,
    Loopback,
    /// Link-local, not unicast, or a cloud's metadata service, which has the machine's own credentials.
    Forbidden,
}

pub fn classify_address(address: IpAddr) -> AddressClass {
    match address.to_canonical() {
        IpAddr::V4(address) => classify_ipv4_address(address),
        IpAddr::V6(address) => classify_ipv6_address(address),
    }
}

fn classify_ipv4_address(address: Ipv4Addr) -> AddressClass {
    match address.octets() {
        [0 | 224.., ..] | [169, 254, ..] => AddressClass::Forbidden,
        // The metadata services of Alibaba Cloud, Azure and Oracle Cloud.
        [100, 100, 100, 200] | [168, 63, 129, 16] | [192, 0, 0, 192] => AddressClass::Forbidden,
        [127, ..] => AddressClass::Loopback,
        // Carrier-grade NAT, protocol assignments and benchmarking.
        [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..] => AddressClass::Private,
        _ if address.is_private() || address.is_documentation() => AddressClass::Private,
        _ => AddressClass::Public,
    }
}

fn classify_ipv6_address(address: Ipv6Addr) -> AddressClass {
    match address.segments() {
        _ if address.is_loopback() => AddressClass::Loopback,
        // NAT64 and 6to4 lead to the embedded IPv4 address.
        [0x64, 0xff9b, 0, 0, 0, 0, high, low] | [0x2002, high, low, ..] => {
            classify_ipv4_address((u32::from(high) << 16 | u32::from(low)).into())
        }
        // The reserved block, which has the other embeddings; link-local; multicast.
        [..0x100 | 0xfe80..0xfec0 | 0xff00.., ..] => AddressClass::Forbidden,
        // The metadata services of EC2 and Google Cloud.
        [0xfd00, 0xec2, ..] | [0xfd20, 0xce, 0, 0, 0, 0, 0, 0x254] => AddressClass::Forbidden,
        // Protocol assignments, including Teredo, and documentation.
        [0x2001, ..0x200 | 0xdb8, ..] => AddressClass::Private,
        [0x2000..0x4000, ..] => AddressClass::Public,
        _ => AddressClass::Private,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_classified_in_every_encoding() {
        let cases = [
            (
                AddressClass::Public,
                "9.255.255.255 100.128.0.0 172.32.0.0 223.255.255.255 2600::1",
            ),
            (
                AddressClass::Private,
                "10.0.0.1 100.64.0.0 172.31.255.255 192.168.0.1 198.19.0.1",
            ),
            (AddressClass::Private, "fc00::1 fd12::1 fec0::1 2001::1"),
            (AddressClass::Loopback, "127.0.0.1 127.255.0.2 ::1"),
            (
                AddressClass::Forbidden,
                "0.0.0.0 0.1.2.3 224.0.0.1 255.255.255.255 :: ff02::1",
            ),
            (
                AddressClass::Forbidden,
                "169.254.169.254 100.100.100.200 168.63.129.16 fd00:ec2::254",
            ),
            (
                AddressClass::Forbidden,
                "fe80::1 febf::1 ::10.0.0.1 64:ff9b:1::1",
            ),
        ];
        for (expected_class, texts) in cases {
            for address in texts.split(' ').map(|text| text.parse().unwrap()) {
                assert_eq!(classify_address(address), expected_class, "{address}");
                let IpAddr::V4(address) = address else {
                    continue;
                };
                let bits = u128::from(address.to_bits());
                for bits in [
                    0xffff << 32 | bits,
                    0x64_ff9b << 96 | bits,
                    0x2002 << 112 | bits << 80,
                ] {
                    let address = Ipv6Addr::from_bits(bits);
                    assert_eq!(
                        classify_address(address.into()),
                        expected_class,
                        "{address}"
                    );
                }
            }
        }
    }
}
