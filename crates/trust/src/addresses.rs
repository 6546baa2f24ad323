//! Names that have IPv4 addresses, IPv6 addresses or both.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// The order in which to dial: the resolver's, but with the families in turn, since one may be broken as a whole.
pub fn in_turn(found: impl IntoIterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0; 2];
    let mut place = |address: SocketAddr| {
        seen[usize::from(address.is_ipv6())] += 1;
        (seen[usize::from(address.is_ipv6())], address)
    };
    let mut placed: Vec<_> = found.into_iter().map(&mut place).collect();
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, address)| address).collect()
}

/// Where to listen so as to serve both families, or IPv4 alone on a machine without IPv6.
pub fn everywhere() -> IpAddr {
    match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn families_take_turns() {
        let found =
            ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4", "127.0.0.1:5"].map(|one| one.parse().unwrap());
        assert!(super::in_turn(found).iter().map(|address| address.port()).eq([1, 4, 2, 5, 3]));
    }
}
