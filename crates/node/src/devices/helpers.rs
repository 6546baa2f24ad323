//! Threads that serve desks when the main thread has no time to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};

use super::desk::{Desk, Tools};

/// The threads end when this is dropped.
pub struct Helpers(Vec<mpsc::SyncSender<()>>);

impl Helpers {
    /// A helper calls `on_read` after a round in which it has read a message.
    pub fn start(
        count: usize,
        desks: &Arc<[Desk]>,
        on_read: impl Fn() + Clone + Send + 'static,
    ) -> io::Result<Helpers> {
        let start = |number: usize| {
            let ((bell, rings), desks, on_read) = (mpsc::sync_channel(1), desks.clone(), on_read.clone());
            // The main thread goes up from the first desk. Each helper goes down from a place of its own, so that
            // connections tend to stay in one processor's cache.
            let (early, late) = (0..desks.len() - number * desks.len() / count, desks.len());
            let help = move || {
                let mut tools = Tools::new();
                for () in rings {
                    let round = early.clone().rev().chain((early.end..late).rev());
                    if round.filter(|index| desks[*index].serve(&mut tools)).count() > 0 {
                        on_read();
                    }
                }
            };
            // A bank would be gone with its thread. The panic has been logged.
            let run = || catch_unwind(AssertUnwindSafe(help)).unwrap_or_else(|_| std::process::exit(1));
            std::thread::Builder::new().name("sockets".into()).spawn(run).map(|_| bell)
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Helpers)
    }

    /// Up to this many will each go round all the desks. Returns how many will.
    pub fn wake(&self, count: usize) -> usize {
        // A bell that has been rung and not heard yet needs no second ring.
        self.0.iter().take(count).map(|bell| _ = bell.try_send(())).count()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use tessellate_relay::SessionId;

    use super::super::bank::{Bank, Notice, Order, Outcome};
    use super::super::connection::Connection;
    use super::*;

    const FRAMES: u16 = 2_000;

    fn connect(desk: &Desk) -> TcpStream {
        let (connection, device) = Connection::on_loopback();
        desk.leave(&mut vec![(SessionId(1), Order::Insert(connection))]);
        device
    }

    #[test]
    fn what_a_helper_has_read_can_be_collected_when_it_says_so() {
        let desks: Arc<[Desk]> = Arc::new([Desk::new(Bank::new(0, Arc::default()))]);
        let ((said, heard), mut outcome) = (mpsc::channel(), Outcome::default());
        let helpers = Helpers::start(1, &desks, move || said.send(()).unwrap()).unwrap();
        let mut device = connect(&desks[0]);
        device.write_all(b"\x82\x84\0\0\0\0edit").unwrap();
        desks[0].leave(&mut vec![(SessionId(1), Order::Read(Default::default()))]);
        helpers.wake(1);
        heard.recv().unwrap();
        desks[0].collect(&mut outcome);
        assert_eq!(outcome.frames, b"edit");
    }

    /// Each desk has one connection, which is sent numbered frames while three helpers compete for the desks.
    fn send_through_helpers(does_main_thread_serve: bool) {
        let desks: Arc<[Desk]> = (0..8).map(|_| Desk::new(Bank::new(0, Arc::default()))).collect();
        let helpers = Helpers::start(3, &desks, || ()).unwrap();
        let (devices, mut tools): (Vec<_>, _) = (desks.iter().map(connect).collect(), Tools::new());
        for number in 0..FRAMES {
            let order = || vec![(SessionId(1), Order::Send(number.to_le_bytes().to_vec().into()))];
            desks.iter().for_each(|desk| _ = desk.leave(&mut order()));
            assert!(helpers.wake(1 + usize::from(number % 3)) > 0);
            desks.iter().filter(|_| does_main_thread_serve).for_each(|desk| _ = desk.serve(&mut tools));
        }
        let expected: Vec<u8> =
            (0..FRAMES).flat_map(|number| [[0x82, 2], number.to_le_bytes()].concat()).collect();
        for (mut device, desk) in devices.into_iter().zip(desks.iter()) {
            let (mut received, mut outcome) = (vec![0; expected.len()], Outcome::default());
            device.read_exact(&mut received).unwrap();
            assert!(received == expected);
            while desk.collect(&mut outcome) {}
            let written = outcome
                .notices
                .iter()
                .map(|(_, notice)| if let Notice::Written(bytes) = notice { *bytes } else { 0 });
            assert_eq!(written.sum::<usize>(), 2 * usize::from(FRAMES));
        }
    }

    #[test]
    fn every_frame_leaves_once_and_in_order_whichever_threads_serve() {
        [false, true].into_iter().for_each(send_through_helpers);
    }
}
