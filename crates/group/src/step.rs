//! The checks on an epoch's value that members and relays share.

use bytes::Bytes;
use tessellate_wire::crypto::earlier_rule;
use tessellate_wire::{Hash, encode};

use crate::chapter::Bookmark;
use crate::error::require;
use crate::mls::{Leaves, ParsedCommit, Public};
use crate::roster::{Decision, Draft};
use crate::value::{Basis, Body, part_hash};
use crate::{EpochHeader, EpochValue, Error, Intent, KeyLink, Roster};

/// A value that keeps the roster's rules. Its commit has yet to pass MLS's.
pub struct Step {
    pub decision: Decision,
    /// With its chapter completed.
    pub body: Body,
    pub commit: ParsedCommit,
    /// The MLS group that the commit is made in, unless that is the previous epoch's.
    pub fresh: Option<Public>,
    /// The new roster, as the value covers it.
    pub encoded_roster: Bytes,
}

impl Step {
    /// `leaves` are those of the previous epoch, if there is one.
    pub fn check(before: &Roster, leaves: Option<&Leaves>, value: &EpochValue) -> Result<Step, Error> {
        let check = || Step::check_rules(before, leaves, value);
        if value.header.rules < 3 { earlier_rule::within(check) } else { check() }
    }

    fn check_rules(before: &Roster, leaves: Option<&Leaves>, value: &EpochValue) -> Result<Step, Error> {
        let header = &value.header;
        if header.epoch != before.next_epoch() {
            return Err(Error::WrongEpoch { expected: before.next_epoch(), got: header.epoch });
        }
        value.check()?;
        let follows = header.group == EpochHeader::group_after(before, header.rules, header.key)
            && header.previous == before.fingerprint();
        require(follows, "the value follows another epoch")?;
        let mut body = Body::from_bytes(&value.body)?;
        require(header.is_reset == matches!(body.basis, Basis::Reset { .. }), "the header misnames a reset")?;

        let user = match &body.basis {
            Basis::Founding { founder, .. } => founder.user,
            _ => before.seat(header.committer).ok_or(Error::Invalid("the committer is not a member"))?.user,
        };
        let fresh = match &body.basis {
            Basis::Previous | Basis::Checkpoint { .. } => None,
            Basis::Founding { group_info, .. } | Basis::Reset { group_info, .. } => {
                Some(Public::start(group_info, user, header.committer)?)
            }
        };
        require(fresh.is_some() || !body.intents.is_empty(), "the epoch decides nothing")?;
        let (mut decision, mut commit) = {
            let fresh_leaves = fresh.as_ref().map(Public::leaves);
            let previous = leaves;
            let leaves =
                fresh_leaves.as_ref().or(leaves).ok_or(Error::Invalid("epoch 0 must found a group"))?;
            let decision = decide(before, [previous.unwrap_or(leaves), leaves], &body, header)?;
            let commit = leaves.parse_commit(&body.commit, user, header.committer, &decision.changes)?;
            (decision, commit)
        };
        commit.may_be_masked = header.rules < 3;
        require(commit.has_whole_tags || header.rules < 3, "the commit's tags have another length")?;
        require(
            header.welcome.is_some() == decision.has_welcome,
            "a Welcome goes with newcomers and checkpoints",
        )?;
        require(body.secrets.is_some() != decision.rekeyed.is_empty(), "secrets go with new leaves")?;
        if header.rules < 3 {
            require(body.chapter.is_none(), "the rules have no chapters")?;
        } else {
            let (bookmark, chapter) = Bookmark::after(before, body.chapter.as_ref())?;
            decision.roster.set_bookmark(bookmark);
            body.chapter = chapter;
        }
        let encoded_roster = decision.record_key(header.key, header.link);
        require(part_hash(&encoded_roster) == header.roster, "the committer reached another roster")?;
        decision.roster.settle(value);
        Ok(Step { decision, body, commit, fresh, encoded_roster })
    }
}

impl Decision {
    /// Adds the epoch's key to the history, and returns the roster as the value covers it.
    pub fn record_key(&mut self, key_hash: Hash, link: Option<KeyLink>) -> Bytes {
        self.links.extend(link);
        self.roster.history = self.roster.history.extended(&[key_hash], &self.links);
        encode(&self.roster).into()
    }
}

fn decide(
    before: &Roster,
    leaves: [&Leaves; 2],
    body: &Body,
    header: &EpochHeader,
) -> Result<Decision, Error> {
    let mut draft = Draft::new(before, leaves, &body.basis, header.committer, header.unix_s, header.rules)?;
    for record in &body.intents {
        draft.decide(&Intent::parse(before.group(), record)?)?;
    }
    draft.finish()
}
