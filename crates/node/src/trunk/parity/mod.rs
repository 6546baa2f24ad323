//! Carries live frames over a lossy link without waiting a round trip for what is lost.
//!
//! The frames of a turn form a *parcel*, which is cut into *pieces* of one datagram each and sent at
//! once. The pieces of a few milliseconds form a *block*, and Reed-Solomon parity follows each block, as
//! much as the measured loss calls for. A parcel that the peer does not report is sent again on a stream,
//! so a frame is still lost only with its connection, and may now and then arrive twice.

mod loss;
mod receiver;
mod sender;

use serde::{Deserialize, Serialize};

pub use loss::LossMeter;
pub use receiver::Receiver;
pub use sender::Sender;

pub const MAX_PARCEL_BYTES: usize = 1 << 20;
const MAX_BLOCK_PIECES: usize = 96;
const MAX_BLOCK_PARITY: usize = 32;
/// The most that the headers of a [`Datagram`] and its [`Piece`] take, with a shard's padding.
const HEADER_BYTES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub enum Datagram<'a> {
    /// `shard` is an encoded [`Piece`]. For the code it is padded with zeros to the parity's size.
    Source {
        block: u64,
        index: u8,
        #[serde(with = "serde_bytes")]
        shard: &'a [u8],
    },
    Parity {
        block: u64,
        index: u8,
        sources: u8,
        parities: u8,
        #[serde(with = "serde_bytes")]
        shard: &'a [u8],
    },
    Have(Have),
}

#[derive(Debug, Serialize, Deserialize)]
struct Piece<'a> {
    parcel: u64,
    index: u16,
    count: u16,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

/// Which of the latest parcels have arrived. Reports overlap, so losing one costs nothing.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Have {
    newest: u64,
    /// Bit `n` stands for parcel `newest - n`.
    bits: u128,
}

impl Have {
    fn insert(&mut self, parcel: u64) {
        let shifted = |bits: u128, by: u64| if by < 128 { bits << by } else { 0 };
        self.bits = shifted(self.bits, parcel.saturating_sub(self.newest));
        self.newest = self.newest.max(parcel);
        self.bits |= shifted(1, self.newest - parcel);
    }

    fn parcels(self) -> impl Iterator<Item = u64> {
        (0..128)
            .filter(move |age| self.bits >> age & 1 == 1)
            .filter_map(move |age| self.newest.checked_sub(age))
    }
}

/// The code wants shards of one even size.
fn padded<'a>(shard: &[u8], bytes: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    buffer.extend_from_slice(shard);
    buffer.resize(bytes, 0);
    buffer
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use bytes::Bytes;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tessellate_wire::{decode, encode};

    use super::*;

    const LATER: Duration = Duration::from_secs(1);

    /// The datagrams of one block.
    fn send(sender: &mut Sender, now: Instant, parcels: &[Vec<u8>]) -> Vec<Bytes> {
        let (mut datagrams, mut loss) = (Vec::new(), LossMeter::default());
        (1..100).for_each(|step| loss.update(50 * step, step));
        for parcel in parcels {
            sender.send(now, parcel.clone().into(), 1_200, &loss, &mut datagrams);
        }
        sender.close_due_block(now + LATER, false, &loss, &mut datagrams);
        datagrams
    }

    fn receive(receiver: &mut Receiver, now: Instant, datagrams: &[Bytes]) -> Vec<Vec<u8>> {
        let mut parcels = Vec::new();
        for datagram in datagrams {
            receiver
                .receive(now, decode(datagram).unwrap(), &mut |parcel| parcels.push(parcel.to_vec()))
                .unwrap();
        }
        parcels.sort();
        parcels
    }

    #[test]
    fn only_the_parcel_beyond_repair_is_sent_again() {
        let (now, mut sender, mut receiver) = (Instant::now(), Sender::default(), Receiver::default());
        let datagrams = send(&mut sender, now, &[vec![1; 10], vec![2; 10], vec![3; 10]]);
        assert_eq!(receive(&mut receiver, now, &[datagrams[0].clone(), datagrams[2].clone()]).len(), 2);
        sender.handle_have(receiver.due_report(now + LATER, false).unwrap());
        assert_eq!(sender.pop_overdue(now, Duration::ZERO), None);
        assert_eq!(sender.pop_overdue(now + LATER, Duration::ZERO).unwrap(), vec![2; 10]);
        assert_eq!(sender.pop_overdue(now + LATER, Duration::ZERO), None);
    }

    proptest! {
        #[test]
        fn every_parcel_arrives_once_despite_two_losses_and_any_order(
            mut parcels in vec(vec(any::<u8>(), 1..9_000), 1..8),
            order in vec(any::<u32>(), 128),
        ) {
            let now = Instant::now();
            let mut datagrams: Vec<_> = order.iter().zip(send(&mut Sender::default(), now, &parcels)).collect();
            datagrams.sort();
            let survivors: Vec<Bytes> = datagrams.into_iter().skip(2).map(|(_, datagram)| datagram).collect();
            parcels.sort();
            prop_assert_eq!(receive(&mut Receiver::default(), now, &survivors), parcels);
        }

        #[test]
        fn nonsense_delivers_no_more_than_it_holds(
            fields in vec((any::<bool>(), 0..2u64, 0..4u8, 0..4u8, 0..4u8, vec(0..3u8, 0..9)), 0..30),
        ) {
            let (mut receiver, mut delivered) = (Receiver::default(), 0);
            for (is_source, block, index, sources, parities, shard) in &fields {
                let (block, index, sources, parities) = (*block, *index, *sources, *parities);
                let datagram = match is_source {
                    true => encode(&Datagram::Source { block, index, shard }),
                    false => encode(&Datagram::Parity { block, index, sources, parities, shard }),
                };
                let _ = receiver.receive(Instant::now(), decode(&datagram).unwrap(), &mut |p| delivered += p.len());
            }
            prop_assert!(delivered <= 9 * fields.len());
        }
    }
}
