//! Who takes part in a workload, and what they do all the time.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Habits, Phase, Region, one};

/// Teams that are alike. A team is some devices and the groups that all of them share, so it can run
/// in one process, on one clock, whatever the other teams do.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TeamClass {
    pub name: String,
    pub count: usize,
    /// The fewest and the most founding members. Sizes are spread evenly between them.
    pub devices: [usize; 2],
    /// Further devices, which start outside the groups and which changes add and remove.
    #[serde(default)]
    pub guests: usize,
    /// How many founders may add and remove. Each takes a second seat, for its recovery key.
    #[serde(default = "one")]
    pub admins: usize,
    /// Groups with open boards, for each team.
    #[serde(default = "one")]
    pub groups: usize,
    /// Further groups, which are created, edited once and left.
    #[serde(default)]
    pub idle_groups: usize,
    /// Whether those two count the boards of a single group, and not groups with a board each.
    #[serde(default)]
    pub one_group: bool,
    /// The share of idle groups that are personal notes, with their creator as the only member.
    #[serde(default)]
    pub personal_share: f64,
    /// How many devices edit, counted from the first. All, guests included, if not given.
    pub writers: Option<usize>,
    #[serde(default = "yes")]
    pub writers_watch: bool,
    /// The share of groups, of each size, that decrypt and merge.
    #[serde(default = "one")]
    pub full_share: f64,
    /// In those groups, how many devices do so. All if not given.
    pub full_devices: Option<usize>,
    /// The share of full groups that a newcomer joins at the end, to read what the relays kept.
    #[serde(default)]
    pub audit_share: f64,
    /// Workers that run only these teams, so that their devices' work delays no other teams'.
    #[serde(default)]
    pub own_workers: usize,
    /// The founders that do not write run at the lowest priority. They do all their work, but later.
    /// Where edits are made, full devices do not, since their waits are measured.
    #[serde(default)]
    pub readers_yield: bool,
    /// The share of teams whose devices are in several regions.
    #[serde(default)]
    pub spanning: f64,
    /// Where the writers are, and where the other devices are. Spread over the regions if not given.
    pub writers_region: Option<Region>,
    pub readers_region: Option<Region>,
    /// For all these teams together.
    #[serde(default)]
    pub edits_per_s: f64,
    /// In place of a rate: each writer keeps this many edits unsaved, so the relays set the pace.
    pub window: Option<usize>,
    /// The group of rank `r` is as busy as `(r + flat_top) ^ -skew`.
    #[serde(default)]
    pub skew: f64,
    #[serde(default)]
    pub flat_top: usize,
    #[serde(default)]
    pub mix: EditMix,
    /// If not given, edits come one by one, every board stays open and nobody leaves or has a cursor.
    pub habits: Option<Habits>,
    /// For all these teams together: key updates, and guests added and removed.
    #[serde(default)]
    pub changes_per_min: f64,
    /// The phases in which these teams edit and change. All if not given.
    pub active_in: Option<Vec<String>>,
    /// Set up during this phase and not before the run. The teams then leave for good.
    pub passing_in: Option<String>,
}

/// Relative weights of the kinds of edit.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EditMix {
    pub typing: f64,
    pub dragging: f64,
    pub pasting: f64,
    pub paste_bytes: usize,
}

impl Default for EditMix {
    fn default() -> EditMix {
        EditMix { typing: 0.5, dragging: 0.49, pasting: 0.01, paste_bytes: 2000 }
    }
}

impl EditMix {
    pub fn total(&self) -> f64 {
        self.typing + self.dragging + self.pasting
    }
}

impl TeamClass {
    pub fn is_active_in(&self, phase: &str) -> bool {
        self.active_in.as_ref().is_none_or(|names| names.iter().any(|name| name == phase))
    }

    /// A single team cannot be divided, so it gets fewer groups.
    pub(super) fn scale(&mut self, factor: f64) {
        let scaled = |count: usize| (count as f64 * factor).ceil() as usize;
        let before = self.count * self.groups;
        if self.count == 1 {
            self.groups = scaled(self.groups);
        }
        self.count = if self.count == 1 { 1 } else { scaled(self.count) };
        self.flat_top = scaled(self.flat_top);
        let kept = if before == 0 { factor } else { (self.count * self.groups) as f64 / before as f64 };
        self.edits_per_s *= kept;
        self.changes_per_min *= kept;
    }

    pub(super) fn validate(&self, phases: &[Phase]) -> Result<()> {
        let [fewest, most] = self.devices;
        ensure!(0 < fewest && fewest <= most, "`devices` is [fewest, most], and a team needs one");
        ensure!(self.writers != Some(0) && self.admins > 0, "a team needs a writer and an admin");
        ensure!(self.full_devices != Some(0), "a full group needs a full device");
        let has_boards = self.groups > 0 && self.idle_groups > 0 && self.personal_share == 0.0;
        ensure!(
            !self.one_group || has_boards,
            "`one_group` needs open and idle boards, and no personal ones"
        );
        ensure!(self.full_share >= 0.01, "at least 1% of groups must run full devices");
        for share in [self.full_share, self.audit_share, self.personal_share, self.spanning] {
            ensure!((0.0..=1.0).contains(&share), "a share of {share} is not between 0 and 1");
        }
        let EditMix { typing, dragging, pasting, .. } = self.mix;
        let amounts = [self.edits_per_s, self.changes_per_min, self.skew, typing, dragging, pasting];
        ensure!(amounts.iter().all(|amount| amount.is_finite() && *amount >= 0.0), "a rate is negative");
        ensure!(self.mix.total() > 0.0, "`mix` has no kind of edit");
        let is_busy = self.edits_per_s > 0.0 || self.changes_per_min > 0.0 || self.window.is_some();
        ensure!(!is_busy || (self.groups > 0 && self.passing_in.is_none()), "no open board takes this load");
        ensure!(self.window.is_none() || self.edits_per_s == 0.0, "give `window` or `edits_per_s`, not both");
        if let Some(habits) = &self.habits {
            ensure!(
                self.window.is_none() && self.writers_watch,
                "people with habits watch, and have no `window`"
            );
            habits.validate()?;
        }
        for name in self.active_in.iter().flatten().chain(&self.passing_in) {
            ensure!(phases.iter().any(|phase| phase.name == *name), "no phase is named `{name}`");
        }
        Ok(())
    }
}

pub(super) fn yes() -> bool {
    true
}
