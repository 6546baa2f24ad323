//! What a seed decides before its run begins.
//!
//! Each seed enables only some kinds of fault and of work, since a mix of everything hides the bugs that
//! need one thing to happen many times.

use rand::{RngExt, SeedableRng};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{RelayId, Rng};

use super::boards::Boards;
use super::faults::Fault;
use super::work::Task;
use super::{pick, some};
use crate::Lie;

#[derive(Debug)]
pub struct Plan {
    pub faults: Vec<Fault>,
    pub liar: Option<Lying>,
    pub tasks: Vec<Task>,
    pub owners: [usize; RELAYS],
    pub gateways: [usize; RELAYS],
    pub snapshot_after_records: u64,
    pub checkpoint_every: u64,
    /// The step at which one of the first members is switched off, for as long as the faults last.
    pub absence_from: Option<usize>,
    /// `None` if relays keep epochs for as long as they do by default.
    pub keep_epochs_s: Option<u64>,
    pub keep_trimmed_s: u64,
    pub retire_after_logs: usize,
    pub renews_after_s: u64,
}

#[derive(Debug)]
pub struct Lying {
    pub relay: RelayId,
    pub lies: Vec<Lie>,
    pub chance: f64,
    /// The others must then get by without it.
    pub never_stops: bool,
}

impl Plan {
    pub fn of(seed: u64) -> Plan {
        let rng = &mut Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let (faults, mut lies) = draw_faults(rng);
        if !lies.is_empty() && Boards::of(seed).are_several() {
            lies.push(Lie::MixBoards);
        }
        let liar = (!lies.is_empty()).then(|| Lying {
            relay: pick(rng, &RelayId::ALL),
            lies,
            chance: pick(rng, &[0.1, 0.5, 1.0]),
            never_stops: rng.random(),
        });
        let is_large = rng.random_ratio(1, 4);
        let (checkpoint_every, mut tasks) = (pick(rng, &[2, 3, 64, 64]), draw_tasks(rng));
        if checkpoint_every < 64 {
            tasks.extend([Task::Rotate; 3]);
        }
        Plan {
            faults,
            liar,
            tasks,
            checkpoint_every,
            absence_from: pick(rng, &[None, Some(0), Some(10)]).filter(|_| checkpoint_every < 64),
            keep_epochs_s: pick(rng, &[Some(0), Some(0), Some(2), None]),
            owners: [(); RELAYS].map(|()| if is_large { pick(rng, &[1, 1, 2, 3]) } else { 1 }),
            gateways: [(); RELAYS].map(|()| usize::from(is_large && rng.random_ratio(1, 4))),
            snapshot_after_records: pick(rng, &[6, 15, 5_000, 5_000]),
            keep_trimmed_s: pick(rng, &[0, 0, 3, 24 * 3600]),
            retire_after_logs: pick(rng, &[1, 3, 64]),
            renews_after_s: pick(rng, &[1, 600]),
        }
    }
}

/// A run with a liar loses no disk, since "saved" may rest on the liar and one other relay.
fn draw_faults(rng: &mut Rng) -> (Vec<Fault>, Vec<Lie>) {
    use Fault::*;
    use Lie::*;
    let mut faults = some(rng, &[CrashDevice, CutDevice, FailDeviceStore, ResetConnections], 0.5);
    faults.extend(some(rng, &[CopyDevice], 0.15));
    faults.extend(some(rng, &[DestroyDevice], 0.2));
    let of_relays =
        [Weather, Cut, Partition, Pause, Kill, KillMidStep, ShutDown, PowerOff, JumpClock, SlowDisk];
    let lies = [
        FakeSaved,
        FakeChosen,
        Withhold,
        Replay,
        TwoStories,
        Corrupt,
        SwapKeyPackages,
        IgnoreRemovals,
        Misname,
        FakeTrimmed,
        CutTooSoon,
    ];
    let mut lies = some(rng, &lies, 0.3);
    // It is of use only to one that then fails the devices that it has drawn.
    if lies.iter().any(|lie| matches!(lie, Withhold | IgnoreRemovals)) {
        lies.push(CryWolf);
    }
    match rng.random_range(0..10) {
        0 => {
            lies.push(Equivocate);
            lies.extend(some(rng, &[DropPromises], 0.5));
            faults.extend(some(rng, &[Weather, Cut, Partition, Pause, Kill, ShutDown, JumpClock], 0.4));
        }
        1..4 => faults.extend(some(rng, &of_relays, 0.3)),
        _ => {
            lies.clear();
            faults.extend(some(rng, &of_relays, 0.5));
            faults.extend(some(rng, &[PowerOffAll, FullDisk, Wipe, RollBack, FlipBit], 0.4));
            faults.extend(some(rng, &[MoveShards, ChangeKey], 0.2));
        }
    }
    (faults, lies)
}

fn draw_tasks(rng: &mut Rng) -> Vec<Task> {
    use Task::*;
    let mut tasks =
        some(rng, &[Add, Add, Remove, Remove, SetRole, Rotate, Rotate, ChangeRelay, ChangeRelay], 0.6);
    tasks.extend(some(rng, &[Leave, CreateGroup, LinkDevice, RevokeDevice, Reopen, Attach], 0.3));
    tasks.extend(some(rng, &[PasteLargeEdit], 0.05));
    if rng.random_ratio(1, 4) {
        tasks.extend([Invite, AcceptInvite, AcceptInvite]);
        tasks.extend(some(rng, &[RevokeInvite], 0.5));
    }
    tasks
}
