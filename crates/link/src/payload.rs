//! A session's channel for dataset bytes, which tells the session when its reader waits in vain.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// Writes need a flush. Read only bytes that are known to be on their way, because a read that gets
/// nothing for too long ends the session. It fails once the session has ended.
pub struct Payload {
    pub(crate) stream: TlsStream<TcpStream>,
    pub(crate) wait: Arc<Wait>,
}

/// Zero unless a read is waiting, and then one more than the beats that were counted against it.
#[derive(Default)]
pub(crate) struct Wait(AtomicU32);

impl Wait {
    /// Gives how many beats the present read has waited since any byte arrived.
    pub fn count_beat(&self) -> u32 {
        self.0.fetch_update(Relaxed, Relaxed, |beats| (beats > 0).then(|| beats + 1)).unwrap_or(0)
    }
}

impl AsyncRead for Payload {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // TLS gives nothing until a record is whole, which on a shared link can take minutes.
        if self.wait.0.load(Relaxed) > 1
            && let Poll::Ready(Ok(1..)) =
                self.stream.get_ref().0.poll_peek(cx, &mut ReadBuf::new(&mut [0]))
        {
            self.wait.0.store(0, Relaxed);
        }
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if read.is_pending() {
            self.wait.0.fetch_max(1, Relaxed);
        } else {
            self.wait.0.store(0, Relaxed);
        }
        read
    }
}

impl AsyncWrite for Payload {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
