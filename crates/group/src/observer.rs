//! A group as a relay follows it: everything but the secrets.

use std::sync::Arc;

use bytes::Bytes;
use tessellate_wire::{decode, encode};

use crate::error::require;
use crate::mls::{Public, quickly};
use crate::step::Step;
use crate::value::Welcome;
use crate::{Chapter, EpochValue, Error, Roster, Transition, stored};

/// Immutable, `Send` and `Sync`, so that values can be validated on any thread.
#[derive(Clone)]
pub struct Observer {
    roster: Arc<Roster>,
    mls: Public,
    welcome: Option<Bytes>,
    chapter: Option<Chapter>,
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
        quickly(|| advance(&Roster::empty(), None, value))
    }

    /// Like [`Observer::validate`], for a certified value that may have come without its Welcome.
    pub fn apply(&self, value: &EpochValue) -> Result<(Observer, Transition), Error> {
        quickly(|| advance(&self.roster, Some(&self.mls), value))
    }

    /// The state after a certified checkpoint, from its Welcome and chapters. `known` is any earlier state held.
    pub fn resume(known: Option<&Observer>, checkpoint: &EpochValue) -> Result<Observer, Error> {
        require(checkpoint.is_checkpoint(), "the epoch is no checkpoint")?;
        let (welcome, roster) =
            checkpoint.open_welcome_after(known.map_or(&Roster::empty(), Observer::roster))?;
        let mls = Public::observe(&welcome.group_info, Some(&welcome.tree))?;
        Ok(Observer { roster: roster.into(), mls, welcome: checkpoint.welcome.clone(), chapter: None })
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn shared_roster(&self) -> Arc<Roster> {
        self.roster.clone()
    }

    /// The whole Welcome of the value just validated or applied, if that came with it or with its outline.
    pub fn welcome(&self) -> Option<&Bytes> {
        self.welcome.as_ref()
    }

    /// The one that the value just validated or applied has closed. Keep it for good.
    pub fn chapter(&self) -> Option<&Chapter> {
        self.chapter.as_ref()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        stored::write(&(&self.roster, Bytes::from(self.mls.to_bytes())))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Observer, Error> {
        let (roster, mls): (Roster, Bytes) = stored::read(bytes)?;
        Ok(Observer { roster: roster.into(), mls: Public::from_bytes(&mls)?, welcome: None, chapter: None })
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
    let leaves = mls.map(Public::leaves);
    let Step { decision, body, commit, fresh, encoded_roster } =
        Step::check(roster, leaves.as_ref(), &value.without_welcome())?;
    let basis = fresh.as_ref().or(mls).expect("a step has a basis");
    let mls = basis.after(&commit, &decision.changes)?;
    let complete = |sent: &Bytes| {
        let (mut welcome, tree): (Welcome, Bytes) = (decode(sent)?, mls.tree()?.into());
        let roster = decision.roster.for_welcome(&encoded_roster)?;
        let is_outline = welcome.is_outline();
        if is_outline {
            (welcome.tree, welcome.roster) = (tree.clone(), roster.clone());
        }
        let whole = if is_outline { encode(&welcome).into() } else { sent.clone() };
        value.check_welcome(&whole)?;
        let is_true = welcome.tree == tree
            && welcome.roster == roster
            && decision.roster.bookmark().digest_with(&welcome.history) == decision.roster.history
            && mls.is_described_by(
                &welcome.group_info,
                &body.commit,
                value.header.committer,
                value.header.rules,
            );
        require(is_true, "the Welcome describes another group").map(|()| whole)
    };
    let welcome = value.welcome.as_ref().map(complete).transpose()?;
    Ok((
        Observer { roster: decision.roster.into(), mls, welcome, chapter: body.chapter },
        decision.transition,
    ))
}
