//! The IP addresses to which a relay may connect. Providers choose their own, so one may name the relay's intranet.

use std::net::IpAddr;
use std::sync::LazyLock;

use ipnet::IpNet;

/// The ranges in which the nodes of a test network may also be. Link-local ranges have clouds' metadata services.
const TEST_RANGES: [&str; 6] = ["10.0.0.0/8", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"];

/// With [`TEST_RANGES`], IANA's special-purpose ranges that are not globally reachable or embed an IPv4 address.
static RESERVED_RANGES: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    let ipv4 = ["0.0.0.0/8", "100.64.0.0/10", "169.254.0.0/16", "192.0.0.0/24", "192.88.99.0/24", "198.18.0.0/15"];
    let ipv6 = ["::/3", "2001::/23", "2002::/16", "4000::/2", "8000::/1"];
    let documentation = ["192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24", "2001:db8::/32", "3fff::/20"];
    let multicast_and_above = ["224.0.0.0/3"];
    parse_ranges(&[&TEST_RANGES[..], &ipv4, &ipv6, &documentation, &multicast_and_above].concat())
});

pub(crate) struct AddressPolicy {
    allowed_ranges: Vec<IpNet>,
}

impl AddressPolicy {
    pub fn new(mut allowed_ranges: Vec<IpNet>, is_test_network: bool) -> Self {
        if is_test_network {
            allowed_ranges.extend(parse_ranges(&TEST_RANGES));
        }
        Self { allowed_ranges }
    }

    pub fn is_allowed(&self, address: IpAddr) -> bool {
        let contains_address = |ranges: &[IpNet]| ranges.iter().any(|range| range.contains(&address.to_canonical()));
        !contains_address(&RESERVED_RANGES) || contains_address(&self.allowed_ranges)
    }
}

fn parse_ranges(ranges: &[&str]) -> Vec<IpNet> {
    ranges.iter().map(|range| range.parse().expect("the constant is a valid range")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_addresses_need_a_test_network_or_an_allowed_range() {
        let policies = [
            AddressPolicy::new(Vec::new(), false),
            AddressPolicy::new(Vec::new(), true),
            AddressPolicy::new(parse_ranges(&["10.1.0.0/16"]), false),
        ];
        for (addresses, expected) in [
            ("11.0.0.1 172.32.0.1 223.255.255.255 ::ffff:11.0.0.1 2a00::1", [true, true, true]),
            ("10.1.2.3 ::ffff:10.1.2.3", [false, true, true]),
            ("10.2.0.1 127.0.0.1 172.31.0.1 192.168.0.1 ::1 fd12::1 ::ffff:127.0.0.1", [false, true, false]),
            ("0.0.0.0 0.1.2.3 100.64.0.1 169.254.1.1 224.0.0.1 255.255.255.255", [false, false, false]),
            (":: ::10.1.2.3 64:ff9b::a01:203 2002:a01:203::1 2001::1 fe80::1 ff02::1", [false, false, false]),
        ] {
            for address in addresses.split(' ') {
                let actual = policies.each_ref().map(|policy| policy.is_allowed(address.parse().unwrap()));
                assert_eq!(actual, expected, "{address}");
            }
        }
    }
}
