//! Version 2 of the PROXY protocol, in which a relay or a TCP proxy states its client's address before the TLS handshake.
//!
//! A relay does not know which nodes trust it, so a node accepts the header from anyone, and believes only those that
//! [`crate::AdmissionConfig::trusted_proxies`] lists.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};

use proxy_header::{ParseConfig, ProxiedAddress, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::{ConnectionBudget, Source};

/// The first byte of the header's signature. That of a TLS handshake is 0x16.
const FIRST_BYTE: u8 = b'\r';
/// The header's fixed part, which ends with the length of the rest.
const PREFIX_BYTES: usize = 16;
const MAX_HEADER_BYTES: usize = 1024;
/// One of the node's own TCP proxy, and one of a relay.
const MAX_HEADER_COUNT: usize = 2;

/// Returns the header for a connection of `client`. It has neither a port nor the destination.
pub fn encode_proxy_header(client: IpAddr) -> Vec<u8> {
    let (address, mut header) = (SocketAddr::new(client.to_canonical(), 0), Vec::new());
    let result = ProxyHeader::with_address(ProxiedAddress::stream(address, address)).encode_v2(&mut header);
    result.map(|()| header).expect("both addresses have one family")
}

/// Consumes the headers that `stream` starts with. Returns a budget of the address that trusted proxies have stated,
/// or else `budget`, which is that of the peer.
pub(crate) async fn read_client_budget(
    stream: &mut TcpStream,
    mut budget: ConnectionBudget,
) -> Result<ConnectionBudget, Box<dyn Error + Send + Sync>> {
    for _ in 0..MAX_HEADER_COUNT {
        let mut header = vec![0; PREFIX_BYTES];
        if stream.peek(&mut header[..1]).await? == 0 || header[0] != FIRST_BYTE {
            break;
        }
        stream.read_exact(&mut header).await?;
        let length = PREFIX_BYTES + usize::from(u16::from_be_bytes([header[14], header[15]]));
        if length > MAX_HEADER_BYTES {
            return Err(format!("the PROXY header has {length} bytes, over the limit of {MAX_HEADER_BYTES}").into());
        }
        header.resize(length, 0);
        stream.read_exact(&mut header[PREFIX_BYTES..]).await?;
        let config = ParseConfig { include_tlvs: false, allow_v1: false, allow_v2: true };
        if budget.is_trusted_proxy()
            && let Some(address) = ProxyHeader::parse(&header, config)?.0.proxied_address()
        {
            budget = budget.admission().create_budget(Source::from_address(address.source.ip()));
        }
    }
    Ok(budget)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::{Admission, AdmissionConfig, bind_listener};

    #[tokio::test]
    async fn header_is_consumed_from_anyone_and_believed_only_from_a_trusted_proxy() {
        let parse_address = |address: &str| address.parse::<IpAddr>().unwrap();
        let trusted_proxies = ["10.0.0.1", "10.0.0.2"].map(parse_address).into();
        let admission = Admission::new(&AdmissionConfig { trusted_proxies, ..AdmissionConfig::default() }, 1);
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        for (peer, claims, expected) in [
            ("10.0.0.1", &[][..], "10.0.0.1"),
            ("10.0.0.1", &["2001:db8::1"], "2001:db8::1"),
            ("10.0.0.1", &["10.0.0.2", "192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &["192.0.2.1", "192.0.2.2"], "192.0.2.1"),
            ("192.0.2.9", &["10.0.0.1", "192.0.2.1"], "192.0.2.9"),
        ] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let headers = claims.iter().flat_map(|claim| encode_proxy_header(parse_address(claim)));
            client.write_all(&Vec::from_iter(headers.chain([0x16]))).await.unwrap();
            let mut stream = listener.accept().await.unwrap().0;
            let budget = admission.create_budget(Source::from_address(parse_address(peer)));
            let actual = read_client_budget(&mut stream, budget).await.unwrap().source();
            assert_eq!(actual, Source::from_address(parse_address(expected)), "{peer}, {claims:?}");
            assert_eq!(stream.read_u8().await.unwrap(), 0x16);
        }
    }
}
