//! Devices on narrow lines, in a sixth of the seeds. They stay narrow when the faults end.

use std::cell::RefCell;
use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::limits::SNAPSHOT_MARK;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{Map, Rng, StreamId};

use super::work::Work;
use super::{Plan, pick, some};
use crate::{Dev, Message, World, ms, time_for};

const RATES_KBIT_S: [u64; 3] = [64, 256, 500];
const LAST_UPLOAD_BYTES: usize = 150_000;
/// Beside the upload, the device keeps its groups, pings and asks witnesses.
const ALLOWED_SHARE: f64 = 1.5;
/// A move to a better relay or gateway may be under way as it begins.
const ALLOWED_DIALS: usize = 2;

/// Of the last upload.
#[derive(Debug, PartialEq)]
pub struct UploadCost {
    /// The bytes that went up, as a multiple of the attachment's.
    pub share: f64,
    pub dials: usize,
}

/// The founder's rate up, if any line is narrow.
pub struct Narrowing(Option<u64>);

impl Narrowing {
    pub fn begin(seed: u64, founder: Dev, world: &mut World) -> Narrowing {
        let Some(rng) = &mut chosen(seed) else { return Narrowing(None) };
        let mut up_kbit_s = 0;
        for device in some(rng, &world.devices(), 0.4).into_iter().chain([founder]) {
            up_kbit_s = pick(rng, &RATES_KBIT_S);
            world.narrow(device, up_kbit_s, pick(rng, &RATES_KBIT_S).max(up_kbit_s));
        }
        Narrowing(Some(up_kbit_s))
    }

    /// Whatever the faults have left behind, an upload ends. Unless a relay still lies, it is also sent only once.
    pub fn check(&self, plan: &Plan, work: &Work, world: &mut World) -> Option<UploadCost> {
        let (kbit_s, founder, group) = (self.0?, work.founder, work.groups[0]);
        let is_all_saved = |world: &mut World| {
            world.device(founder).board_status(group.first_board()).unsaved_attachments == 0
        };
        // Earlier uploads to any board share the line, and would count as this one's time and bytes.
        work.await_founders_uploads(world);
        world.take_traffic(founder);
        let snapshot_chunks = watch_snapshots(founder, world);
        world.note(format_args!("{founder:?} begins the last upload"));
        world
            .act(founder, |core| core.add_attachment(group.first_board(), &[7; LAST_UPLOAD_BYTES]))
            .expect("it may write");
        world.run_for(time_for(LAST_UPLOAD_BYTES, kbit_s) - ms(1_000));
        world.run_until("an attachment is saved over a narrow line", is_all_saved);
        if plan.liar.as_ref().is_some_and(|liar| liar.never_stops) {
            return None;
        }
        let (traffic, snapshots) = (world.take_traffic(founder), snapshot_chunks.borrow().values().sum());
        let share = traffic.up_bytes.saturating_sub(snapshots) as f64 / LAST_UPLOAD_BYTES as f64;
        assert!(
            share <= ALLOWED_SHARE && traffic.dials <= ALLOWED_DIALS,
            "an upload at {kbit_s} kbit/s took {traffic:?}, with {snapshots} bytes of snapshots"
        );
        Some(UploadCost { share, dials: traffic.dials })
    }
}

/// A relay may ask for a snapshot at any time. Each chunk of a group's first is excused once, without its packets' headers.
fn watch_snapshots(device: Dev, world: &mut World) -> Rc<RefCell<Map<(StreamId, u64), usize>>> {
    let chunks = Rc::new(RefCell::new(Map::default()));
    let (seen, mut firsts) = (chunks.clone(), Map::default());
    world.watch(move |packet| {
        if let Message::ToRelay(ToRelay::Request(Request::Submit { topic, records, .. })) = &packet.message
            && packet.from == device.into()
        {
            seen.borrow_mut().extend(records.iter().filter_map(|record| {
                let Header { kind, stream, sequence, .. } = Header::of(record)?;
                let is_snapshot = kind == Kind::Chunk && stream.0.starts_with(SNAPSHOT_MARK);
                (is_snapshot && *firsts.entry(topic.group()).or_insert(stream) == stream)
                    .then_some(((stream, sequence), record.len()))
            }));
        }
    });
    chunks
}

pub fn has_narrow_lines(seed: u64) -> bool {
    chosen(seed).is_some()
}

/// What the lines are drawn from, if this seed has any.
fn chosen(seed: u64) -> Option<Rng> {
    let mut rng = Rng::seed_from_u64(seed);
    rng.set_stream(64);
    rng.random_ratio(1, 6).then_some(rng)
}
