//! Live edits without what the last one from the same author said.
//!
//! Most of a keystroke's [`ToDevice::Run`] names its board, log, place and author. A *thread* is one author's
//! records in one log. Its first record travels in full, and the rest as only what is new. Every listener of a
//! board gets the same bytes, so all threads start again when one joins.
//!
//! A [`Reader`] gives back the very runs that were shortened, and the device checks those as it does any other.
//! So a relay can say nothing this way that it could not say in full.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::buffers::Arena;
use crate::codec::{Fields, encode_into};
use crate::device::ToDevice;
use crate::log::{Head, LogId, Records, Run};
use crate::merkle::Proof;
use crate::receipt::{SavedProof, Stored};
use crate::record::Record;
use crate::{BoardId, Hash, Map, RelaySigned, Topic};

/// An edit's kind, epoch, author and stream.
const PREFIX_BYTES: usize = 45;
const THREADS: usize = 16;
/// Shortening a larger record is not worth a copy at every listener.
const MAX_BYTES: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Short {
    /// A run of one record, which replaces any thread of that number.
    Start { board: BoardId, thread: u8, log: LogId, after: Head, record: Bytes },
    /// The next record of the thread's log, less the thread's prefix.
    Next { name: BoardName, thread: u8, rest: Bytes },
    /// In place of `Next`, for the session that submitted the record.
    Own { name: BoardName, thread: u8, digest: Hash },
    /// In place of a large run, likewise. On a slow link that would take as long to come back as to leave.
    OwnRun { topic: Topic, log: LogId, after: Head, digests: Vec<Hash> },
    /// A proof of saving whose receipts leave out the root, since that follows from the records.
    Saved { records: Proof, receipts: Vec<RelaySigned<Leaves>> },
}

/// The rest of a [`Stored`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves {
    except: Vec<u16>,
    stale: Vec<u16>,
}

/// The start of a hash, which a group's id is already. So nobody can make a board that is mistaken for another.
pub type BoardName = [u8; 8];

/// For one board at an owner. Each thread has the position that its log has reached.
#[derive(Default)]
pub struct Writer {
    threads: Vec<Thread<u64>>,
    started: usize,
}

/// For one session of a device.
#[derive(Default)]
pub struct Reader(Map<BoardName, (BoardId, ReadThreads)>);

/// By number, each with the head that its log has reached.
type ReadThreads = Vec<Option<Thread<Head>>>;

#[derive(Clone, Copy)]
struct Thread<End> {
    log: LogId,
    end: End,
    prefix: [u8; PREFIX_BYTES],
}

impl Short {
    /// The places of [`ToDevice::Short`] and of [`Short::Saved`] in their enums.
    pub const SAVED: [u8; 2] = [24, 4];

    /// The encoded short form, if the message is a [`ToDevice::Saved`]. Its receipts must be for its records' root.
    /// It cuts the roots out of the bytes, since decoding a proof takes three allocations.
    pub fn of_saved(message: &[u8], arena: &mut Arena) -> Option<Bytes> {
        const LONG: u64 = 10;
        let mut frame = Fields(message);
        let mut fields = Fields(frame.bytes()?);
        fields.number().filter(|variant| *variant == LONG && frame.0.is_empty())?;
        let (mut kept, mut piece) = (SmallVec::<[&[u8]; 8]>::from_slice(&[&Short::SAVED]), fields.0);
        let skip_list = |fields: &mut Fields, skip: fn(&mut Fields) -> Option<()>| {
            (0..fields.number()?).try_for_each(|_| skip(fields))
        };
        let _leaf_count = fields.number()?;
        skip_list(&mut fields, |leaf| leaf.number().and(leaf.bytes()).map(drop))?;
        skip_list(&mut fields, |sibling| sibling.bytes().map(drop))?;
        for _receipt in 0..fields.number()? {
            kept.push(&piece[..piece.len() - fields.0.len()]);
            let _root = fields.bytes()?;
            piece = fields.0;
            for _except_and_stale in 0..2 {
                skip_list(&mut fields, |leaf| leaf.number().map(drop))?;
            }
            let (_relay, _key, _signature) = (fields.number()?, fields.number()?, fields.bytes()?);
        }
        kept.push(&piece[..piece.len() - fields.0.len()]);
        Some(arena.write(message.len() + 1, |short| {
            encode_into(&kept.iter().map(|piece| piece.len()).sum::<usize>(), short);
            kept.iter().for_each(|piece| short.extend_from_slice(piece));
        }))
    }
}

impl Writer {
    pub fn prefetch(&self) {
        crate::prefetch::prefetch(&self.threads[..]);
    }

    /// For a new listener.
    pub fn restart(&mut self) {
        *self = Writer::default();
    }

    /// What listeners get. If a device here has submitted the run, perhaps also what that gets in its place.
    /// `is_own` is asked only of a large run's records, which the device may merely have handed in.
    pub fn shorten(
        &mut self,
        topic: Topic,
        run: &Run,
        digests: &[Hash],
        has_author: bool,
        is_own: impl FnOnce(&Records) -> bool,
    ) -> (ToDevice, Option<ToDevice>) {
        let mut records = run.records.iter();
        let only = records.next().filter(|record| record.len() <= MAX_BYTES && records.next().is_none());
        let (Topic::Board(board), Some(record), Some((prefix, rest))) =
            (topic, only, only.and_then(<[u8]>::split_first_chunk))
        else {
            let own = (has_author && run.records.0.len() > MAX_BYTES && is_own(&run.records)).then(|| {
                ToDevice::Short(Short::OwnRun {
                    topic,
                    log: run.log,
                    after: run.after,
                    digests: digests.to_vec(),
                })
            });
            return (ToDevice::Run { topic, run: run.clone() }, own);
        };
        let (log, after, name) = (run.log, run.after, name_of(board));
        let known = self.threads.iter().position(|thread| thread.log == log && thread.prefix == *prefix);
        let is_next = known.is_some_and(|index| self.threads[index].end == after.position);
        let index = known.unwrap_or_else(|| self.start(Thread { log, end: 0, prefix: *prefix }));
        advance(self.threads.iter_mut(), log, after.position.wrapping_add(1));
        let (thread, slice) = (index as u8, |bytes| run.records.0.slice_ref(bytes));
        if !is_next {
            return (
                ToDevice::Short(Short::Start { board, thread, log, after, record: slice(record) }),
                None,
            );
        }
        let own = has_author.then(|| Short::Own { name, thread, digest: digests[0] });
        (ToDevice::Short(Short::Next { name, thread, rest: slice(rest) }), own.map(ToDevice::Short))
    }

    /// The oldest thread makes room.
    fn start(&mut self, thread: Thread<u64>) -> usize {
        let index = self.started % THREADS;
        self.started += 1;
        self.threads.reserve_exact(usize::from(index == self.threads.len()));
        self.threads.resize(self.threads.len().max(index + 1), thread);
        self.threads[index] = thread;
        index
    }
}

impl Reader {
    /// The message that `short` stands for. `None` for a thread that has been forgotten, or was never started.
    /// A device that no longer has its own record is sent to fetch it, like one that reads too slowly.
    pub fn expand(&mut self, short: Short, mut own: impl FnMut(&Hash) -> Option<Bytes>) -> Option<ToDevice> {
        let (name, index) = match short {
            Short::Start { board, thread, log, after, ref record } => {
                let (index, prefix) = (usize::from(thread) % THREADS, *record.first_chunk()?);
                let (known, threads) = self.0.entry(name_of(board)).or_insert_with(|| (board, Vec::new()));
                *known = board;
                threads.resize(threads.len().max(index + 1), None);
                threads[index] = Some(Thread { log, end: after, prefix });
                (name_of(board), index)
            }
            Short::Next { name, thread, .. } | Short::Own { name, thread, .. } => (name, thread.into()),
            Short::OwnRun { topic, log, after, digests } => {
                let records = digests.iter().map(own).collect();
                return Some(run_or_hint(topic, log, after, records));
            }
            Short::Saved { records, receipts } => {
                let root = records.root()?;
                let receipts = restate(receipts, |Leaves { except, stale }| Stored { root, except, stale });
                return Some(ToDevice::Saved(SavedProof { records, receipts }));
            }
        };
        let (board, threads) = self.0.get_mut(&name)?;
        let (topic, Thread { log, end: after, prefix }) = (Topic::Board(*board), (*threads.get(index)?)?);
        let whole = |record: &[u8]| (Record::digest(&topic, record), Some(Records::one(record)));
        let (digest, records) = match short {
            Short::Start { record, .. } => whole(&record),
            Short::Next { rest, .. } => whole(&[&prefix[..], &rest].concat()),
            Short::OwnRun { .. } | Short::Saved { .. } => unreachable!("it belongs to no thread"),
            Short::Own { digest, .. } => (digest, own(&digest).map(|record| Records::one(&record))),
        };
        advance(threads.iter_mut().flatten(), log, after.next(&digest));
        Some(run_or_hint(topic, log, after, records))
    }

    /// The one of the open boards that has this name.
    pub fn board_named(
        &mut self,
        name: BoardName,
        mut open: impl Iterator<Item = BoardId>,
    ) -> Option<BoardId> {
        if let Some((board, _)) = self.0.get(&name) {
            return Some(*board);
        }
        open.find(|board| name_of(*board) == name)
            .inspect(|board| _ = self.0.insert(name, (*board, Vec::new())))
    }

    /// Subscribing again restarts the board's threads, so nothing of them is needed once it is closed.
    pub fn forget(&mut self, board: BoardId) {
        self.0.remove(&name_of(board));
    }
}

fn restate<A, B>(receipts: Vec<RelaySigned<A>>, change: impl Fn(A) -> B) -> Vec<RelaySigned<B>> {
    let restate = |RelaySigned { statement, relay, key, signature }| RelaySigned {
        statement: change(statement),
        relay,
        key,
        signature,
    };
    receipts.into_iter().map(restate).collect()
}

fn run_or_hint(topic: Topic, log: LogId, after: Head, records: Option<Records>) -> ToDevice {
    records.map_or(ToDevice::Changed { topic }, |records| ToDevice::Run {
        topic,
        run: Run { log, after, records },
    })
}

fn advance<'a, End: Copy + 'a>(threads: impl Iterator<Item = &'a mut Thread<End>>, log: LogId, end: End) {
    threads.filter(|thread| thread.log == log).for_each(|thread| thread.end = end);
}

pub fn name_of(board: BoardId) -> BoardName {
    let hash = if board.is_first() { board.group.0 } else { Hash::of("tessellate board name", &board).0 };
    *hash.first_chunk().expect("32 bytes")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{RelayId, encode};

    const TOPIC: Topic = Topic::of_group(crate::GroupId([3; 32]));

    /// Continues the log at this index with a record of each length.
    fn run(heads: &mut [Head], log: usize, author: u8, lengths: &[usize]) -> Run {
        let (after, log_id) = (heads[log], LogId { relay: RelayId::ALL[log], run: 1 });
        let record = |length: &usize| {
            let byte = |nth| if nth < PREFIX_BYTES { author } else { after.position as u8 };
            (0..*length).map(byte).collect::<Vec<u8>>()
        };
        let records: Records = lengths.iter().map(record).collect();
        heads[log] = records.iter().fold(after, |head, record| head.next(&Record::digest(&TOPIC, record)));
        Run { log: log_id, after, records }
    }

    fn shorten(writer: &mut Writer, run: &Run) -> (ToDevice, Option<ToDevice>) {
        writer.shorten(TOPIC, run, &Record::digests_in(&TOPIC, run.records.iter()), true, |_| true)
    }

    fn read(reader: &mut Reader, message: ToDevice, own: Option<&Run>) -> Option<ToDevice> {
        let ToDevice::Short(short) = message else { return Some(message) };
        reader.expand(short, |_| Some(Bytes::copy_from_slice(own?.records.iter().next()?)))
    }

    proptest! {
        #[test]
        fn every_listener_gets_the_very_runs_whenever_it_joined(
            steps in vec((0..2usize, prop_oneof![0..2u8, 0..30u8], vec(30..200usize, 1..3), 0..20), 1..200),
        ) {
            let (mut heads, mut writer, mut readers) = ([Head::START; 2], Writer::default(), vec![Reader::default()]);
            for (log, author, mut lengths, luck) in steps {
                if luck == 0 {
                    writer.restart();
                    readers.push(Reader::default());
                }
                lengths.truncate(if luck < 4 { 2 } else { 1 });
                let run = run(&mut heads, log, author, &lengths);
                let (message, own) = shorten(&mut writer, &run);
                for (nth, reader) in readers.iter_mut().enumerate() {
                    let message = own.clone().filter(|_| nth == usize::from(author)).unwrap_or(message.clone());
                    prop_assert_eq!(read(reader, message, Some(&run)), Some(ToDevice::Run { topic: TOPIC, run: run.clone() }));
                }
            }
        }
    }

    #[test]
    fn a_proof_comes_back_whole_without_its_roots() {
        let tree = crate::merkle::Tree::over((0..20).map(|nth| Hash([nth; 32])));
        let sign = |relay| {
            let signer = crate::RelaySigner { relay, key: 1, secret: crate::crypto::Seed([1; 32]).into() };
            signer.sign(Stored { root: tree.root(), except: vec![2], stale: vec![3, 7] })
        };
        let receipts = RelayId::ALL[..2].iter().copied().map(sign).collect();
        let saved = ToDevice::Saved(SavedProof { records: tree.prove(&[7]), receipts });
        let (long, arena) = (encode(&saved), &mut Arena::default());
        let short = Short::of_saved(&long, arena).unwrap();
        assert_eq!(long.len() - short.len(), 65);
        assert_eq!(Short::of_saved(&short, arena), None);
        assert!((0..long.len()).all(|cut| Short::of_saved(&long[..cut], arena).is_none()));
        assert_eq!(read(&mut Reader::default(), crate::decode(&short).unwrap(), None), Some(saved));
    }

    #[test]
    fn an_author_that_lacks_its_record_fetches_it_and_reads_on() {
        let (mut heads, mut writer, mut reader) = ([Head::START], Writer::default(), Reader::default());
        let mut next = || {
            let run = run(&mut heads, 0, 1, &[166]);
            (shorten(&mut writer, &run), run)
        };
        read(&mut reader, next().0.0, None);
        assert_eq!(read(&mut reader, next().0.1.unwrap(), None), Some(ToDevice::Changed { topic: TOPIC }));
        let ((message, own), run) = next();
        assert_eq!((encode(&message).len(), encode(&own.unwrap()).len()), (135, 45));
        assert_eq!(read(&mut reader, message, None), Some(ToDevice::Run { topic: TOPIC, run }));
    }
}
