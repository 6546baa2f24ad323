//! A group as a relay follows it: everything but the secrets.

use bytes::Bytes;

use crate::error::require;
use crate::mls::Public;
use crate::step::Step;
use crate::{EpochValue, Error, Roster, Transition, stored};

/// Immutable, `Send` and `Sync`, so that values can be validated on any thread.
#[derive(Clone)]
pub struct Observer {
    roster: Roster,
    mls: Public,
}

impl Observer {
    /// Validates epoch 0, Welcome included.
    pub fn genesis(value: &EpochValue) -> Result<(Observer, Transition), Error> {
        require_welcome(value)?;
        Observer::start(value)
    }

    /// Validates a value for the next epoch, Welcome included, and returns the state after it.
    pub fn validate(&self, value: &EpochValue) -> Result<(Observer, Transition), Error> {
        require_welcome(value)?;
        self.apply(value)
    }

    /// Like [`Observer::genesis`], for a certified value that may have come without its Welcome.
    pub fn start(value: &EpochValue) -> Result<(Observer, Transition), Error> {
        advance(&Roster::empty(), None, value)
    }

    /// Like [`Observer::validate`], for a certified value that may have come without its Welcome.
    pub fn apply(&self, value: &EpochValue) -> Result<(Observer, Transition), Error> {
        advance(&self.roster, Some(&self.mls), value)
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        stored::write(&(&self.roster, Bytes::from(self.mls.to_bytes())))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Observer, Error> {
        let (roster, mls): (Roster, Bytes) = stored::read(bytes)?;
        Ok(Observer { roster, mls: Public::from_bytes(&mls)? })
    }
}

fn require_welcome(value: &EpochValue) -> Result<(), Error> {
    if value.header.welcome.is_some() && value.welcome.is_none() {
        Err(Error::WelcomeMissing)
    } else {
        Ok(())
    }
}

fn advance(
    roster: &Roster,
    mls: Option<&Public>,
    value: &EpochValue,
) -> Result<(Observer, Transition), Error> {
    let Step { decision, body, commit, fresh } = Step::check(roster, mls.map(Public::leaves), value)?;
    let basis = fresh.as_ref().or(mls).expect("a step has a basis");
    let mls = basis.after(&commit, &decision.changes)?;
    if value.welcome.is_some() {
        let welcome = value.open_welcome()?;
        let is_true = welcome.tree == mls.tree()?
            && welcome.history.digest() == decision.roster.history
            && mls.is_described_by(&welcome.group_info, &body.commit, value.header.committer);
        require(is_true, "the Welcome describes another group")?;
    }
    Ok((Observer { roster: decision.roster, mls }, decision.transition))
}
