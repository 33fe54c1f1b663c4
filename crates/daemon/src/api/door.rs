//! Taking connections. Those that have yet to show the credential are few, and make way for newer
//! ones, so that they can neither use up the node's file descriptors nor keep a client out.

use std::collections::VecDeque;
use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};

const MOST_STRANGERS: usize = 128;
/// A connection has at least this long to send its first request.
const GRACE: Duration = Duration::from_millis(500);
const RECOUNT: Duration = Duration::from_millis(5);
/// A client whose machine or link is gone is noticed after nine unanswered probes.
const PROBE_PERIOD: Duration = Duration::from_secs(20);

/// A second handle on a connection, by which to end it, until it has shown the credential.
type Leash = Mutex<Option<std::net::TcpStream>>;

#[derive(Clone, Debug, Default)]
pub struct Caller(Arc<Leash>);

impl Caller {
    pub fn trust(&self) {
        self.0.lock().take();
    }
}

impl Connected<IncomingStream<'_, Door>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Door>) -> Self {
        stream.remote_addr().clone()
    }
}

pub struct Door {
    listener: TcpListener,
    /// The oldest first.
    strangers: VecDeque<(Instant, Weak<Leash>)>,
}

impl Door {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, strangers: VecDeque::new() }
    }

    async fn make_room(&mut self) {
        loop {
            self.strangers.retain(|(_, it)| it.upgrade().is_some_and(|it| it.lock().is_some()));
            if self.strangers.len() < MOST_STRANGERS {
                return;
            }
            let (since, oldest) = &self.strangers[0];
            if since.elapsed() < GRACE {
                tokio::time::sleep(RECOUNT).await;
            } else if let Some(socket) = oldest.upgrade().and_then(|leash| leash.lock().take()) {
                _ = socket.shutdown(Shutdown::Both);
            }
        }
    }
}

fn prepare(socket: &TcpStream) -> io::Result<Caller> {
    // Without this, a body that follows its headers waits for a delayed acknowledgment.
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, PROBE_PERIOD)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_PERIOD)?;
    Ok(Caller(Arc::new(Mutex::new(Some(socket.as_fd().try_clone_to_owned()?.into())))))
}

impl Listener for Door {
    type Io = TcpStream;
    type Addr = Caller;

    async fn accept(&mut self) -> (TcpStream, Caller) {
        self.make_room().await;
        loop {
            let (socket, _) = Listener::accept(&mut self.listener).await;
            match prepare(&socket) {
                Ok(caller) => {
                    self.strangers.push_back((Instant::now(), Arc::downgrade(&caller.0)));
                    return (socket, caller);
                }
                Err(cause) => tracing::warn!("cannot take a client's connection: {cause}"),
            }
        }
    }

    fn local_addr(&self) -> io::Result<Caller> {
        Ok(Caller::default())
    }
}
