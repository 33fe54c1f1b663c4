//! Coded letters over UDP, at a set rate. Nothing is asked for again, and nothing comes back.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use corvid_link::Address;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, sleep_until};

use super::Arrivals;
use crate::coding::{self, Assembler, SHARD_BYTES};
use crate::pass::{Scales, Sealed, Terms};

/// With no congestion control, a link of unknown rate is taken to be slow.
pub const UNKNOWN_BPS: u64 = 64_000;
/// Most forecasts give no loss, and no real link has none.
pub const LEAST_LOSS: f32 = 0.02;
/// The headers of UDP, IPv6 and Ethernet, which count against the rate.
const FRAMING_BYTES: usize = 8 + 40 + 14;
/// A transmitter that ran late catches up by no more than this, lest its burst overflow a queue.
const MOST_LAG: Duration = Duration::from_millis(20);
/// The system grants what it allows of this.
const BUFFER_BYTES: usize = 4 << 20;

pub struct Transmitter {
    address: Address,
    /// With the address that it was made for.
    socket: Option<(UdpSocket, SocketAddr)>,
    idle_at: Instant,
}

impl Transmitter {
    pub fn new(address: String) -> Self {
        Self { address: Address::new(address), socket: None, idle_at: Instant::now() }
    }

    /// Waits for the name server only the first time.
    pub async fn aim(&mut self) -> io::Result<()> {
        let unknown = || io::Error::new(io::ErrorKind::NotFound, "a peer's name has no address");
        let to = *self.address.resolve().await?.iter().min().ok_or_else(unknown)?;
        if self.socket.as_ref().is_none_or(|(_, old)| *old != to) {
            let any: IpAddr = if to.is_ipv4() {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            self.socket = Some((UdpSocket::bind((any, 0)).await?, to));
        }
        Ok(())
    }

    pub async fn send(&mut self, letter: &Sealed, terms: Terms, scales: Scales) -> io::Result<()> {
        self.aim().await?;
        let (socket, to) = self.socket.as_ref().expect("it has been aimed");
        for datagram in coding::code(&letter.bytes, terms.loss, scales.data).datagrams {
            let now = Instant::now();
            if self.idle_at > now {
                sleep_until(self.idle_at).await;
            }
            socket.send_to(&datagram, to).await?;
            let airtime = scales.airtime(letter, datagram.len() + FRAMING_BYTES, terms.bps);
            self.idle_at = self.idle_at.max(now - MOST_LAG) + airtime;
        }
        Ok(())
    }
}

pub fn listen(address: SocketAddr) -> io::Result<UdpSocket> {
    let bind = || {
        let socket = std::net::UdpSocket::bind(address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        UdpSocket::from_std(socket)
    };
    bind().map_err(|cause| {
        io::Error::new(cause.kind(), format!("cannot listen for datagrams on {address}: {cause}"))
    })
}

pub async fn receive(socket: UdpSocket, arrivals: Arrivals) {
    let (mut assembler, mut buffer) = (Assembler::default(), [0; 2 * SHARD_BYTES]);
    loop {
        let Ok(length) = socket.recv(&mut buffer).await else {
            sleep(MOST_LAG).await;
            continue;
        };
        if let Some(letter) = assembler.add(&buffer[..length])
            && arrivals.send(letter).await.is_err()
        {
            return;
        }
    }
}
