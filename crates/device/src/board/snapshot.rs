//! A board's state at some heads of its logs, as one blob.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::size_of;
use tessellate_wire::log::Heads;
use tessellate_wire::record::{Header, Kind, SnapshotNotice};
use tessellate_wire::release::Features;
use tessellate_wire::retired::Retired;
use tessellate_wire::{BlobId, BoardId, DeviceId, Hash, Set, Topic, decode, encode};

use super::replica::{Fragments, Pending, StreamKey};
use crate::blob::{self, Availability};
use crate::compression::{compress_apart, expand};
use crate::context::{Context, Core, Errand};
use crate::document::outline;
use crate::membership::Role;
use crate::reading::cursor::Cursor;
use crate::reading::renaming::Renaming;
use crate::rows::{Table, or_default};
use crate::sealing::parse_authored;
use crate::{Store, document};

/// Releases up to 0.5 wrote the first, and the second is the same, compressed.
const PLAIN_VERSION: u8 = 1;
const VERSION: u8 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub covers: Heads,
    pub streams: Vec<(StreamKey, u64)>,
    /// Records under `covers` that are not merged travel along, so trimming cannot lose them.
    pub pending: Pending,
    pub state: Bytes,
    /// Those of `covers` that its notice leaves out.
    #[serde(deserialize_with = "or_default")]
    pub retired: Retired,
    /// The fragments of large edits whose end it does not cover.
    #[serde(deserialize_with = "or_default")]
    pub fragments: Fragments,
}

pub(super) enum Fetched {
    Ready(Box<Snapshot>),
    NotYet,
    Unusable,
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Load,
    /// It is a base of a fold.
    Fold,
    /// It is compared with the result of one.
    Check,
}

/// A notice's sequence number, which tells a sole writer's two notices apart.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Stance {
    Proposes = 0,
    Confirms = 1,
    /// It proposes the snapshot, and has relays start later members from it meanwhile.
    Presents = SnapshotNotice::PRESENTS as isize,
}

impl Stance {
    pub fn of(header: &Header) -> Stance {
        let mut others = [Stance::Confirms, Stance::Presents].into_iter();
        others.find(|stance| *stance as u64 == header.sequence).unwrap_or(Stance::Proposes)
    }
}

/// Whether relays serve snapshots that are only [presented](Stance::Presents).
pub(crate) fn can_present<S: Store>(context: &Context<S>) -> bool {
    context.config.federation.features.contains(Features::SAFEGUARDS)
}

pub(super) fn is_admin<S: Store>(core: &mut Core<S>, board: BoardId, device: DeviceId) -> bool {
    core.membership.role_of(&mut core.context, board.group, device) == Some(Role::Admin)
}

impl Purpose {
    /// Each has one download at a time.
    fn slot(self) -> usize {
        usize::from(!matches!(self, Purpose::Load))
    }
}

impl Snapshot {
    pub fn encode(&self, compression_level: u8) -> Bytes {
        let start = size_of(&(&self.covers, &self.streams, &self.pending, &self.state)) - self.state.len();
        let ends = Vec::from_iter(outline::client_ends(&self.state).into_iter().map(|end| start + end));
        [&[VERSION], &compress_apart(&encode(self), &ends, compression_level)[..]].concat().into()
    }

    fn decode(bytes: &[u8]) -> Option<Snapshot> {
        match bytes.split_first()? {
            (&PLAIN_VERSION, plain) => decode(plain).ok(),
            (&VERSION, compressed) => decode(&expand(compressed)?).ok(),
            _ => None,
        }
    }

    /// What writers compare. It leaves out only the order in which blobs are released, which depends on how many
    /// snapshots came before.
    pub fn digest(&self) -> Hash {
        let mut pending = self.pending.clone();
        pending.spent.sort_unstable();
        Hash::of(
            "tessellate snapshot's content",
            &(&self.covers, &self.streams, pending, &self.state, &self.retired, &self.fragments),
        )
    }

    /// Its author's relay may have other names for a liar's stories than the one with these heads.
    pub fn take_names_of(&mut self, heads: &Heads) {
        if heads.iter().any(|(log, _)| log.is_branch()) {
            let renaming = Renaming::towards(heads, &Heads::new(), &Cursor::at(self.covers.clone(), false));
            self.covers.iter_mut().for_each(|(log, _)| renaming.apply(log));
            self.covers.sort_unstable_by_key(|(log, _)| *log);
            self.pending.rename(&renaming);
            self.pending.sort();
        }
    }

    /// Whether it differs from `known` only by content and attachments that that has lost. `edits` are known to be true.
    pub fn only_restores(&self, known: &Snapshot, edits: &[Bytes]) -> bool {
        let mut restored = Snapshot { state: self.state.clone(), ..known.clone() };
        let spent: Set<BlobId> =
            std::mem::replace(&mut restored.pending.spent, self.pending.spent.clone()).into_iter().collect();
        self.pending.spent.iter().all(|blob| spent.contains(blob))
            && restored.digest() == self.digest()
            && document::only_restores(&self.state, &known.state, edits) == Ok(true)
    }

    pub fn fetch<S: Store>(
        core: &mut Core<S>,
        board: BoardId,
        notice: &SnapshotNotice,
        purpose: Purpose,
    ) -> Fetched {
        let topic = Topic::Blob(board, notice.blob);
        let bytes = match blob::request(&mut core.context, topic) {
            Availability::Stored(bytes) => bytes,
            Availability::Fetching => {
                discard_earlier(&mut core.context, board, notice.blob, purpose);
                return Fetched::NotYet;
            }
            Availability::NotFound(_) => return Fetched::Unusable,
        };
        let is_bound = blob::is_bound(&core.context.rows, topic);
        blob::delete(&mut core.context.rows, topic);
        if matches!(purpose, Purpose::Check) && !is_bound {
            // Its author could give newcomers other content than this.
            return Fetched::Unusable;
        }
        match Snapshot::decode(&bytes) {
            Some(snapshot)
                if snapshot.retired.abridge(&snapshot.covers) == notice.covers
                    && snapshot.pending.is_genuine(board) =>
            {
                Fetched::Ready(Box::new(snapshot))
            }
            _ => {
                let version = bytes.first();
                tracing::warn!(?board, version, supported = VERSION, "cannot read a snapshot");
                Fetched::Unusable
            }
        }
    }
}

/// A download outlives whatever asked for it, so that it can resume. One that is overtaken would stay for ever.
fn discard_earlier<S: Store>(context: &mut Context<S>, board: BoardId, blob: BlobId, purpose: Purpose) {
    let key = Table::Fetched.of_board(board);
    let mut fetched: [Option<BlobId>; 2] = context.rows.get(&key).unwrap_or_default();
    let earlier = fetched[purpose.slot()].replace(blob);
    if earlier != Some(blob) {
        let unwanted = earlier.filter(|_| !fetched.contains(&earlier));
        context.errands.extend(unwanted.map(|blob| Errand::Discard(Topic::Blob(board, blob))));
        context.rows.put(key, &fetched);
    }
}

/// Whether the blob is a snapshot that the device fetches to make or confirm one, and has no need of itself.
pub(crate) fn is_only_being_checked<S: Store>(context: &Context<S>, board: BoardId, blob: BlobId) -> bool {
    let fetched: [Option<BlobId>; 2] = context.rows.get(&Table::Fetched.of_board(board)).unwrap_or_default();
    fetched[Purpose::Check.slot()] == Some(blob) && fetched[Purpose::Load.slot()] != Some(blob)
}

/// A notice with a good signature, and who signed it.
pub(super) fn parse_notice(board: BoardId, record: &[u8]) -> Option<(Header, SnapshotNotice)> {
    let record = parse_authored(record).filter(|record| record.header.kind == Kind::Snapshot)?;
    record.is_signed_for(&Topic::Board(board)).then_some((record.header, decode(record.body).ok()?))
}

#[cfg(test)]
mod tests {
    use tessellate_wire::log::{Head, LogId};
    use tessellate_wire::{DeviceId, RelayId, StreamId};

    use super::*;
    use crate::document::fold;

    /// Each line has some updates and last their fold. The package's tests give the same file to its WebAssembly.
    const VECTORS: &str = include_str!("../../../document/src/folds.txt");

    fn vectors() -> impl Iterator<Item = (Vec<Bytes>, Bytes)> {
        VECTORS.lines().filter(|line| !line.starts_with('#')).map(|line| {
            let mut updates: Vec<Bytes> =
                line.split(' ').map(|part| hex::decode(part).unwrap().into()).collect();
            let state = updates.pop().unwrap();
            (updates, state)
        })
    }

    /// Writers on different releases confirm each other's snapshots only while this holds.
    #[test]
    fn folds_keep_their_bytes() {
        for (mut updates, state) in vectors() {
            assert_eq!(hex::encode(fold(&mut updates)), hex::encode(&state));
            assert_eq!(fold(&mut vec![state.clone()]), state);
        }
    }

    /// Each text is by a client of its own.
    fn snapshot_of(texts: [&str; 2]) -> Snapshot {
        use yrs::{Text, Transact};
        let typed = texts.iter().zip(1..).map(|(text, client)| {
            let doc = yrs::Doc::with_client_id(client);
            let root = doc.get_or_insert_text("text");
            let mut transaction = doc.transact_mut();
            root.push(&mut transaction, text);
            Bytes::from(transaction.encode_update_v1())
        });
        let (covers, streams, pending, retired, fragments) = Default::default();
        Snapshot { covers, streams, pending, state: fold(&mut typed.collect()), retired, fragments }
    }

    #[test]
    fn a_guess_takes_the_same_room_whatever_another_author_has_written() {
        let [one, other] = ["73914628", "50285137"].map(|code| format!("the code is {code}. ").repeat(9));
        let size = |secret: &str, guess: &str| {
            let snapshot = snapshot_of([secret, guess]);
            assert_eq!(Snapshot::decode(&snapshot.encode(2)).unwrap().digest(), snapshot.digest());
            snapshot.encode(2).len()
        };
        assert!(size(&one, &one) < one.len());
        assert_eq!(size(&one, &one) + size(&other, &other), size(&one, &other) + size(&other, &one));
    }

    #[test]
    fn a_snapshot_keeps_its_bytes() {
        let mut pending = Pending::default();
        pending.spent = vec![BlobId::Long([5; 32]), BlobId::Short([4; 16])];
        let snapshot = Snapshot {
            covers: vec![(
                LogId { relay: RelayId::ALL[1], run: 2 },
                Head { position: 300, hash: Hash([1; 32]) },
            )],
            streams: vec![((DeviceId([2; 32]), StreamId([3; 8])), 1 << 33)],
            pending,
            state: Bytes::from_static(&[0, 0]),
            retired: Retired::default(),
            fragments: Fragments::default(),
        };
        let pinned = "0101010200000000000000ac022001010101010101010101010101010101010101010101010101010101010101010120\
            020202020202020202020202020202020202020202020202020202020202020208030303030303030380808080200000\
            000002200505050505050505050505050505050505050505050505050505050505050505100404040404040404040404\
            040404040400020000000000";
        assert_eq!(hex::encode(encode(&(PLAIN_VERSION, &snapshot))), pinned);
        // Release 0.5 ended with the state.
        let released = pinned.strip_suffix("000000").unwrap();
        let compressed_by_zlib = "02636464628080354c0a8c8480021301c0c10c050d40a0003296498195001060\
            41030c10270100";
        let fixed = [released, pinned, compressed_by_zlib].map(|it| hex::decode(it).unwrap().into());
        for stored in fixed.into_iter().chain([snapshot.encode(2)]) {
            assert_eq!(Snapshot::decode(&stored).unwrap().digest(), snapshot.digest());
        }
    }
}
