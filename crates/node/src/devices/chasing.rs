//! Which writes get a [chaser](tessellate_wire::limits::CHASE_AFTER). One costs as much as the write, so each loss
//! on a connection pays for a fixed number of them.

use mio::net::TcpStream;

/// A line that loses 1% is nearly always chased, and one that loses 0.1% for about a fifth of its writes.
const CHASED_PER_LOSS: u16 = 200;
const MOST_CREDIT: u16 = 5 * CHASED_PER_LOSS;
const WRITES_PER_LOOK: u16 = 8;

#[derive(Default)]
pub struct Chasing {
    losses: u32,
    /// How many more writes are chased.
    credit: u16,
    last_write: WriteNumber,
}

/// It wraps.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct WriteNumber(u16);

impl Chasing {
    /// Returns the write's number if it is to be chased.
    pub fn note_write(&mut self, count_losses: impl FnOnce() -> u32) -> Option<WriteNumber> {
        if self.last_write.0.is_multiple_of(WRITES_PER_LOOK) {
            let losses = count_losses();
            // However many they are, since one lost segment puts all of a flight out of order.
            if losses > std::mem::replace(&mut self.losses, losses) {
                self.credit = MOST_CREDIT.min(self.credit + CHASED_PER_LOSS);
            }
        }
        self.last_write.0 = self.last_write.0.wrapping_add(1);
        self.credit = self.credit.checked_sub(1)?;
        Some(self.last_write)
    }

    /// A later write does a chaser's job.
    pub fn is_last(&self, write: WriteNumber) -> bool {
        self.last_write == write
    }
}

/// The segments that had to be sent again, and those that arrived behind a gap.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code)]
pub fn count_losses(socket: &TcpStream) -> u32 {
    use std::os::fd::AsRawFd;
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it holds only integers, and the kernel writes at most `bytes` of it. What it leaves out stays zero.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut bytes,
        );
        info
    };
    info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).wrapping_add(info.tcpi_rcv_ooopack)
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn count_losses(_: &TcpStream) -> u32 {
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chased_writes(writes: u32, losses_before: impl Fn(u32) -> u32) -> usize {
        let mut chasing = Chasing::default();
        (0..writes).filter_map(|write| chasing.note_write(|| losses_before(write))).count()
    }

    #[test]
    fn chasers_follow_the_rate_of_loss_and_end_with_it() {
        assert_eq!(chased_writes(100_000, |_| 0), 0);
        assert_eq!(chased_writes(100_000, |write| write / 1000), 99 * 200);
        assert_eq!(chased_writes(100_000, |write| write / 100), 100_000 - 104);
        assert_eq!(chased_writes(100_000, |write| 1 + write.min(8_000)), 9_000);
    }
}
