//! Submissions to a user's directory that can be judged only by what the directory holds. Each waits for a lookup.

use tessellate_group::{Directory, Mail};
use tessellate_storage::Store;
use tessellate_wire::device::Operation;
use tessellate_wire::log::Records;
use tessellate_wire::{Federation, Refusal, Topic};

use super::lookup::Purpose;
use crate::epochs::Caller;
use crate::owner::Owner;

/// A device sends a record again until it is saved, at one relay after another.
const MAX_COPIES_PAST_QUOTA: usize = 16;
/// A device whose submission is refused sends its records one at a time.
const MAX_RECORDS_PAST_QUOTA: usize = 16;

#[derive(Debug)]
pub(in crate::owner) struct KeysMail {
    caller: Caller,
    records: Records,
    /// The quota that they exceed, and how many copies of each the directory has.
    past_quota: Option<(Refusal, Vec<usize>)>,
}

impl KeysMail {
    pub fn bytes(&self) -> usize {
        self.records.0.len()
    }

    pub fn is_past_quota(&self) -> bool {
        self.past_quota.is_some()
    }

    pub fn count_copies(&mut self, held: &[&[u8]]) {
        for (record, copies) in
            self.records.iter().zip(self.past_quota.iter_mut().flat_map(|(_, copies)| copies))
        {
            *copies += held.iter().filter(|earlier| **earlier == record).count();
        }
    }

    /// Spares the user's other devices the revocations that a revoked one would send in revenge. Past a quota, only
    /// what is needed to revoke is taken. A directory that is too large to fold must not keep those out.
    pub fn judge(&self, directory: Option<Directory>, federation: &Federation) -> Result<(), Refusal> {
        let Some(mut directory) = directory else {
            return self.past_quota.as_ref().map_or(Ok(()), |(refusal, _)| Err(refusal.clone()));
        };
        let is_unwanted = |record| match Mail::in_record(record) {
            Some(Mail::Revocation(revocation)) => {
                directory.revocation(&revocation.hash()).is_none()
                    && directory.is_disowned(&revocation.signer)
            }
            // An earlier release has left it in an outbox, and only a refusal tells its device that it has lost.
            Some(Mail::Confirmed(handover, _)) => {
                directory.is_superseded(&handover)
                    || directory.has_voided(&handover) && !directory.upholds(&handover)
            }
            _ => false,
        };
        if self.records.iter().any(is_unwanted) {
            return Err(Refusal::BadCredential);
        }
        let Some((refusal, copies)) = &self.past_quota else { return Ok(()) };
        let is_needed = |(record, copies): (&[u8], &usize)| match *copies {
            0 => directory.insert_to_revoke(record, |endorsement| endorsement.is_valid(federation)),
            copies => copies < MAX_COPIES_PAST_QUOTA,
        };
        if self.records.iter().zip(copies).all(is_needed) { Ok(()) } else { Err(refusal.clone()) }
    }
}

impl<S: Store> Owner<S> {
    /// The order of a directory's records does not matter, so later submissions need not wait for this one.
    pub(super) fn submit_keys_mail(&mut self, caller: Caller, records: Records) -> Result<(), Refusal> {
        let topic = Topic::Keys(caller.user);
        let count = self.check_records(caller, topic, &records)?;
        let mail = || records.iter().map(Mail::in_record);
        let room = self.reserve_share.take(records.0.len());
        let is_judged = |mail| match mail {
            Some(Mail::Confirmed(revocation, _)) => revocation.replaces_recovery_key(),
            mail => matches!(mail, Some(Mail::Revocation(_))),
        };
        let past_quota = match room.and_then(|()| self.charge(caller, topic, &records, count)) {
            Ok(()) if mail().any(is_judged) => None,
            Ok(()) => {
                self.take_again(caller, topic, &records);
                return Ok(());
            }
            // A thief can use up its user's quotas, and must not stay in by that.
            Err(refusal)
                if count <= MAX_RECORDS_PAST_QUOTA as u64
                    && mail().all(|mail| mail.is_some_and(|mail| mail.may_help_to_revoke())) =>
            {
                Some((refusal, vec![0; count as usize]))
            }
            Err(refusal) => return Err(refusal),
        };
        let purpose = Purpose::Submission(KeysMail { caller, records, past_quota });
        self.lookups.start(&mut self.shared, caller.user, purpose)
    }

    pub(super) fn finish_keys_mail(&mut self, mail: KeysMail, verdict: Result<(), Refusal>) {
        let (topic, session) = (Topic::Keys(mail.caller.user), mail.caller.session);
        match verdict.and_then(|()| self.shared.check_unended(topic)) {
            Ok(()) if self.shared.cx.owns(topic.shard()) => {
                self.take_again(mail.caller, topic, &mail.records)
            }
            Ok(()) => self.shared.refuse(session, topic, Operation::Submit, Refusal::Later { retry_ms: 500 }),
            Err(refusal) => self.shared.refuse(session, topic, Operation::Submit, refusal),
        }
    }
}
