//! Reaching a name that may have several addresses, some of them silent. It follows RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tessellate_trust::addresses::in_turn;
use tokio::net::TcpStream;

const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);
/// The system's own retries back off to many seconds, so fresh tries run beside the first.
const AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Connects to `host:port`. It fails once every address has.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let stream = race(&in_turn(tokio::net::lookup_host(address).await?)).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn race(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut tries, mut failure) = (FuturesUnordered::new(), io::Error::other("the name has no address"));
    for (index, address) in addresses.iter().enumerate().cycle() {
        tries.push(TcpStream::connect(*address));
        let is_last = index + 1 == addresses.len();
        let mut wait =
            std::pin::pin!(tokio::time::sleep(if is_last { AGAIN_AFTER } else { NEXT_ADDRESS_AFTER }));
        loop {
            tokio::select! {
                () = &mut wait => break,
                outcome = tries.next() => match outcome {
                    Some(Ok(stream)) => return Ok(stream),
                    Some(Err(error)) if is_last => failure = error,
                    Some(Err(_)) => break,
                    None => return Err(failure),
                },
            }
        }
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// A listener whose queue is full ignores further connections, as a broken route would.
    async fn silent() -> (SocketAddr, impl Sized) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(1).unwrap();
        let (address, mut queued) = (listener.local_addr().unwrap(), Vec::new());
        while let Ok(stream) = tokio::time::timeout(NEXT_ADDRESS_AFTER, TcpStream::connect(address)).await {
            queued.push(stream.unwrap());
        }
        (address, (listener, queued))
    }

    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_is_passed_over() {
        let (working, (silent, _held)) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), silent().await);
        let unused = TcpSocket::new_v4().unwrap();
        unused.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let [working, refusing] = [working.local_addr(), unused.local_addr()].map(Result::unwrap);
        for addresses in [[silent, refusing, working], [refusing, working, silent]] {
            assert_eq!(race(&addresses).await.unwrap().peer_addr().unwrap(), working);
        }
        assert_eq!(race(&[refusing; 2]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
        assert!(race(&[]).await.is_err());
    }
}
