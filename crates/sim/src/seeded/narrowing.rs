//! Devices on narrow lines, in a sixth of the seeds. They stay narrow when the faults end.

use rand::{RngExt, SeedableRng};
use tessellate_wire::{GroupId, Rng};

use super::{Plan, pick, some};
use crate::{Dev, World, ms, time_for};

const RATES_KBIT_S: [u64; 3] = [64, 256, 500];
const LAST_UPLOAD_BYTES: usize = 150_000;
/// Beside the upload, the device keeps its groups, pings and asks witnesses.
const ALLOWED_BYTES: usize = LAST_UPLOAD_BYTES * 3 / 2;
/// A move to a better relay or gateway may be under way as it begins.
const ALLOWED_DIALS: usize = 2;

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
    pub fn check(&self, plan: &Plan, founder: Dev, group: GroupId, world: &mut World) {
        let Some(kbit_s) = self.0 else { return };
        world.take_traffic(founder);
        world.act(founder, |core| core.add_attachment(group, &[7; LAST_UPLOAD_BYTES])).expect("it may write");
        world.run_for(time_for(LAST_UPLOAD_BYTES, kbit_s) - ms(1_000));
        world.run_until("an attachment is saved over a narrow line", |world| {
            world.device(founder).board_status(group).unsaved_attachments == 0
        });
        let traffic = world.take_traffic(founder);
        let is_bounded = traffic.up_bytes <= ALLOWED_BYTES && traffic.dials <= ALLOWED_DIALS;
        let is_lied_to = plan.liar.as_ref().is_some_and(|liar| liar.never_stops);
        assert!(is_bounded || is_lied_to, "an upload at {kbit_s} kbit/s took {traffic:?}");
    }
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
