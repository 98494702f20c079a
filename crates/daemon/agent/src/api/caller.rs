//! One connection to the API, shared between the HTTP server and a handler that watches for its end.

use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixStream;

#[derive(Clone, Copy)]
pub(super) struct Caller<'a>(pub &'a UnixStream);

impl Caller<'_> {
    pub fn has_unread_bytes(self) -> bool {
        rustix::io::ioctl_fionread(self.0).is_ok_and(|bytes| bytes > 0)
    }

    /// Completes once the caller has closed the connection. One that has only shut down its sending
    /// side is still waiting for the answer.
    pub async fn has_gone(self) {
        // A Unix socket has no priority data, so this waits only for the end of the caller's input.
        self.0.ready(Interest::PRIORITY).await.ok();
        if self.0.ready(Interest::WRITABLE).await.is_ok_and(|ready| !ready.is_write_closed()) {
            std::future::pending().await
        }
    }
}

impl AsyncRead for Caller<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(cx))?;
            match self.0.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Caller<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(cx))?;
            match self.0.try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(self.0).shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn a_caller_has_gone_when_it_closes_and_not_when_it_only_stops_sending() {
        let (ours, theirs) = UnixStream::pair().unwrap();
        socket2::SockRef::from(&theirs).shutdown(Shutdown::Write).unwrap();
        ours.readable().await.unwrap();
        let mut idle = Context::from_waker(Waker::noop());
        assert!(pin!(Caller(&ours).has_gone()).poll(&mut idle).is_pending());

        let (ours, theirs) = UnixStream::pair().unwrap();
        let mut gone = pin!(Caller(&ours).has_gone());
        assert!(gone.as_mut().poll(&mut idle).is_pending());
        drop(theirs);
        gone.await;
    }
}
