//! Following a group's public MLS state, which is too slow for the node's main thread.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use tessellate_consensus::is_certified;
use tessellate_group::{Access, Chapter, Chapters, EpochValue, Error, Observer, Roster, Transition};
use tessellate_wire::crypto::batch;
use tessellate_wire::epoch::{Epoch, Value};
use tessellate_wire::limits::MAX_VALUE_BYTES;
use tessellate_wire::{DeviceId, Federation, GroupId, NodeId, Time, decode, encode};

use super::Standing;
use super::state_rows::Stored;

pub struct Job {
    pub(super) group: GroupId,
    pub(super) started_at: Time,
    pub(super) base: Base,
    pub(super) work: Work,
}

pub struct JobDone {
    pub(super) group: GroupId,
    pub(super) work: Work,
    pub(super) started_at: Time,
    pub(super) result: Result<Advance, Error>,
}

/// The state that a job starts from. It is empty before epoch 0.
#[derive(Clone, Default)]
pub struct Base {
    /// `None` while it is only in its row.
    pub observer: Option<Arc<Observer>>,
    /// Those of the observer and the roster.
    pub rows: Option<[Stored; 2]>,
}

pub enum Work {
    /// A proposed value, before voting for it.
    Validate(Value),
    /// Consecutive epochs that `source` says were chosen.
    Apply { epochs: Vec<Epoch>, source: NodeId, federation: Arc<Federation> },
    /// A checkpoint beyond the next epoch, whose certificate has been checked.
    Resume { checkpoint: Epoch, source: NodeId, chapters: Chapters },
}

pub struct Advance {
    pub steps: Vec<Step>,
    pub state: State,
}

/// The state after some epochs, with its rows ready to write.
pub struct State {
    pub observer: Arc<Observer>,
    pub roster: Arc<Roster>,
    pub rows: [Stored; 2],
}

pub struct Step {
    pub transition: Transition,
    pub standing: Standing,
    pub reset_by: Option<DeviceId>,
    /// Its header names one, which did not come with it.
    pub lacks_welcome: bool,
    /// With its whole Welcome, of which a proposal has only the outline.
    pub value: Value,
    pub chapter: Option<Chapter>,
}

impl Job {
    pub fn run(mut self) -> JobDone {
        let mut result = advance(self.group, &self.base, &self.work);
        // The longest offer gets the job, so forgeries behind a real epoch could keep a relay from it for ever.
        if let Work::Apply { epochs, .. } = &mut self.work
            && result.is_err()
            && epochs.len() > 1
        {
            epochs.truncate(1);
            result = advance(self.group, &self.base, &self.work);
        }
        JobDone { group: self.group, work: self.work, started_at: self.started_at, result }
    }
}

/// Whether the Welcome is attached if there is one, and is the one that the body names.
pub fn is_complete(value: &Value) -> bool {
    EpochValue::from_wire(value)
        .is_ok_and(|value| value.check().is_ok() && value.header.welcome.is_some() == value.welcome.is_some())
}

fn advance(group: GroupId, base: &Base, work: &Work) -> Result<Advance, Error> {
    let observer = match (&base.observer, &base.rows) {
        (None, Some([row, _])) => Some(Arc::new(Observer::from_bytes(decode(&row.whole())?)?)),
        (loaded, _) => loaded.clone(),
    };
    let values: Vec<&Value> = match work {
        Work::Validate(value) => vec![value],
        Work::Apply { epochs, federation, .. } => {
            let wrong = || Error::Invalid("the epoch's certificate is wrong");
            let are_certified = || epochs.iter().all(|epoch| is_certified(federation, group, epoch));
            batch::checked(|| are_certified().then_some(()).ok_or_else(wrong), wrong())?;
            epochs.iter().map(|epoch| &epoch.value).collect()
        }
        Work::Resume { checkpoint, .. } => vec![&checkpoint.value],
    };
    // Signatures are most of the work, and the voters have checked them. A wrong one, which refuses its intent, may
    // be in a sound epoch. But the last value signs the roster and the tree before it, and so would then fail.
    let (steps, observer) = match follow(observer.clone(), &values, work, values.len() - 1) {
        Err(_) if values.len() > 1 => follow(observer, &values, work, 0),
        result => result,
    }?;
    let [observer_row, roster_row] = base.rows.clone().unwrap_or_default();
    let rows = [
        observer_row.followed_by(encode(&Bytes::from(observer.to_bytes()))),
        roster_row.followed_by(encode(observer.roster())),
    ];
    Ok(Advance { steps, state: State { roster: observer.shared_roster(), observer, rows } })
}

/// Checks no signature in the first `vouched` values.
fn follow(
    mut observer: Option<Arc<Observer>>,
    values: &[&Value],
    work: &Work,
    vouched: usize,
) -> Result<(Vec<Step>, Arc<Observer>), Error> {
    let mut steps = Vec::new();
    for (index, &sent) in values.iter().enumerate() {
        let value = EpochValue::from_wire(sent)?;
        let step = || match (&observer, work) {
            (None, Work::Validate(_)) => Observer::genesis(&value),
            (None, Work::Apply { .. }) => Observer::start(&value),
            (Some(observer), Work::Validate(_)) => observer.validate(&value),
            (Some(observer), Work::Apply { .. }) => observer.apply(&value),
            (known, Work::Resume { chapters, .. }) => {
                let value = value.clone().with_chapters(chapters.clone());
                Ok((Observer::resume(known.as_deref(), &value)?, Transition::default()))
            }
        };
        let (next, transition) = if index < vouched { batch::waived(step) } else { step() }?;
        let reset_by = value.header.is_reset.then_some(value.header.committer);
        let lacks_welcome = value.header.welcome.is_some() && next.welcome().is_none();
        let value = Value { welcome: next.welcome().cloned().unwrap_or_default(), ..sent.clone() };
        if value.size() > MAX_VALUE_BYTES {
            return Err(Error::Invalid("the value is too large"));
        }
        steps.push(Step {
            transition,
            standing: standing(next.roster()),
            reset_by,
            lacks_welcome,
            value,
            chapter: next.chapter().cloned(),
        });
        observer = Some(Arc::new(next));
    }
    Ok((steps, observer.expect("a job has at least one value")))
}

pub fn standing(roster: &Roster) -> Standing {
    let writers = roster.seats().filter(|(device, _)| roster.access(*device) == Access::Write);
    Standing {
        epoch: roster.epoch(),
        last_revocation: roster.last_revocation(),
        writers: writers.count() as u32,
        is_deleted: roster.is_deleted(),
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Job({:?})", self.group)
    }
}

impl fmt::Debug for JobDone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JobDone({:?}, {:?})", self.group, self.result.as_ref().err())
    }
}
