//! Balancers and ingresses in front of a listener.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail, ensure};
use ipnet::IpNet;
use ppp::{v1, v2};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Those of `PROXY UNKNOWN` and its line end, the shortest header of either version.
const LEAST_HEADER_BYTES: usize = 15;
const MAX_TEXT_HEADER_BYTES: usize = 107;

/// Addresses, and networks such as `10.0.0.0/8`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Networks(Vec<IpNet>);

/// Who stands between devices and one listener.
pub struct Proxies {
    pub balancers: Networks,
    /// If there are any, nobody else is served.
    pub ingresses: Networks,
}

impl Networks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn contains(&self, caller: SocketAddr) -> bool {
        self.0.iter().any(|network| network.contains(&caller.ip().to_canonical()))
    }
}

impl TryFrom<Vec<String>> for Networks {
    type Error = String;
    fn try_from(entries: Vec<String>) -> Result<Networks, String> {
        let parse = |entry: &String| {
            let network = entry.parse().or_else(|_| entry.parse::<IpAddr>().map(IpNet::from));
            network
                .map_err(|_| format!("`{entry}` is neither an IP address nor a network such as 10.0.0.0/8"))
        };
        entries.iter().map(parse).collect::<Result<_, _>>().map(Networks)
    }
}

impl Proxies {
    /// Returns the device's address, as far as it is known. Nothing is read beyond a balancer's PROXY header.
    pub async fn admit(
        &self,
        socket: &mut (impl AsyncRead + Unpin),
        caller: SocketAddr,
    ) -> Result<SocketAddr> {
        ensure!(self.ingresses.is_empty() || self.ingresses.contains(caller), "it is no listed ingress");
        if !self.balancers.contains(caller) {
            return Ok(caller);
        }
        Ok(read_header(socket).await?.unwrap_or(caller))
    }
}

/// A balancer's own health check names no address.
async fn read_header(socket: &mut (impl AsyncRead + Unpin)) -> Result<Option<SocketAddr>> {
    let mut header = vec![0; LEAST_HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    if header.starts_with(v2::PROTOCOL_PREFIX) {
        header.push(socket.read_u8().await?);
        let rest = u16::from_be_bytes(*header.last_chunk().expect("it has sixteen bytes"));
        socket.take(rest.into()).read_to_end(&mut header).await?;
        // The specification has a receiver ignore the family of such a header, where the library wants its addresses.
        if header[v2::PROTOCOL_PREFIX.len()] == v2::Version::Two | v2::Command::Local {
            header[v2::PROTOCOL_PREFIX.len() + 1] = 0;
        }
        Ok(match v2::Header::try_from(&header[..])?.addresses {
            v2::Addresses::IPv4(ends) => Some((ends.source_address, ends.source_port).into()),
            v2::Addresses::IPv6(ends) => Some((ends.source_address, ends.source_port).into()),
            v2::Addresses::Unspecified | v2::Addresses::Unix(_) => None,
        })
    } else if header.starts_with(v1::PROTOCOL_PREFIX.as_bytes()) {
        while !header.ends_with(b"\n") {
            ensure!(header.len() < MAX_TEXT_HEADER_BYTES, "the PROXY header is too long");
            header.push(socket.read_u8().await?);
        }
        Ok(match v1::Header::try_from(&header[..])?.addresses {
            v1::Addresses::Tcp4(ends) => Some((ends.source_address, ends.source_port).into()),
            v1::Addresses::Tcp6(ends) => Some((ends.source_address, ends.source_port).into()),
            v1::Addresses::Unknown => None,
        })
    } else {
        bail!("a listed balancer has sent no PROXY header")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::prelude::*;

    use super::*;

    const BALANCER: &str = "[::ffff:10.1.2.3]:1";
    const TEXT: &[u8] = b"PROXY TCP6 2001:db8::1 ::1 5 443\r\nrest";
    /// With an extension after the addresses.
    const BINARY: &[u8] =
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x10\xc0\0\x02\x07\x0a\0\0\x01\0\x05\x01\xbb\x04\0\x01\0rest";

    fn admit(caller: &str, mut bytes: &[u8]) -> Option<String> {
        let networks =
            |entries: &[&str]| Vec::from_iter(entries.iter().map(|it| it.to_string())).try_into().unwrap();
        let proxies =
            Proxies { balancers: networks(&["10.0.0.0/8"]), ingresses: networks(&["10.0.0.0/8", "::1"]) };
        let device = proxies.admit(&mut bytes, caller.parse().unwrap()).now_or_never().unwrap().ok()?;
        Some(format!("{device} {}", String::from_utf8_lossy(bytes)))
    }

    #[test]
    fn a_balancers_header_is_read_to_its_last_byte_and_no_further() {
        assert_eq!(admit(BALANCER, TEXT).unwrap(), "[2001:db8::1]:5 rest");
        assert_eq!(admit(BALANCER, BINARY).unwrap(), "192.0.2.7:5 rest");
        for health_check in [
            &b"PROXY UNKNOWN\r\nrest"[..],
            b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0rest",
            b"\r\n\r\n\0\r\nQUIT\n\x20\x11\0\0rest",
        ] {
            assert_eq!(admit(BALANCER, health_check).unwrap(), format!("{BALANCER} rest"));
        }
    }

    #[test]
    fn only_those_who_are_listed_are_believed_or_served() {
        assert!(admit("[::1]:1", TEXT).unwrap().starts_with("[::1]:1 PROXY"));
        assert_eq!(admit("192.0.2.1:1", b"GET / HTTP/1.1\r\n\r\n"), None);
        assert_eq!(admit(BALANCER, b"GET / HTTP/1.1\r\n\r\n"), None);
    }

    proptest! {
        #[test]
        fn a_header_that_is_cut_short_is_refused_and_a_damaged_one_causes_no_panic(at in 0..32usize, byte: u8) {
            for mut header in [TEXT.to_vec(), BINARY.to_vec()] {
                prop_assert_eq!(admit(BALANCER, &header[..at]), None);
                header[at] = byte;
                admit(BALANCER, &header);
            }
        }
    }
}
