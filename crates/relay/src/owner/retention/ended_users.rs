//! Erasing the directory and the inbox of a user who has ended its account.
//!
//! The proof is one record of that directory, which must outlast it: a relay that was away has to hear of the end, and
//! the recovery key must start no device. So it is first copied to the user's *grave*, which is the directory of an id
//! that has no key. That is repaired and moved like any topic, and each node erases the two when it stores the proof.

use tessellate_group::{Directory, Mail};
use tessellate_storage::Store;
use tessellate_wire::log::Records;
use tessellate_wire::{Hash, Refusal, Topic, UserId};

use crate::owner::Owner;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

/// It is in the user's shard.
fn grave_of(user: UserId) -> Topic {
    let Hash(mut id) = Hash::of("tessellate ended user", &user);
    id[..8].copy_from_slice(&user.0[..8]);
    Topic::Keys(UserId(id))
}

impl<S: Store> Shared<S> {
    /// Where the records are that say which devices the user has.
    pub(in crate::owner) fn directory_of(&self, user: UserId) -> Topic {
        if self.is_released(&Topic::Keys(user)) { grave_of(user) } else { Topic::Keys(user) }
    }

    pub(in crate::owner) fn check_unended(&self, topic: Topic) -> Result<(), Refusal> {
        let is_mail = matches!(topic, Topic::Keys(_) | Topic::Inbox(_));
        if is_mail && self.is_released(&topic) { Err(Refusal::Gone) } else { Ok(()) }
    }

    /// A record has been added to a directory or a grave. Returns whether it has ended a user.
    pub(in crate::owner) fn read_ending(&mut self, topic: Topic, record: &[u8]) -> bool {
        let Some(Mail::Confirmed(revocation, _)) = Mail::in_record(record) else { return false };
        let user = revocation.user();
        if !revocation.ends_account() || topic != grave_of(user) {
            return false;
        }
        // A peer may have made it up.
        let mut directory = Directory::new(user);
        directory.insert([record], |endorsement| endorsement.is_valid(&self.cx.federation));
        if directory.ending().is_some() && !self.is_released(&Topic::Keys(user)) {
            for topic in [Topic::Keys(user), Topic::Inbox(user)] {
                Table::Released.put(&mut self.store, &topic.key(), &true);
                self.erase(topic);
            }
        }
        directory.ending().is_some()
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn bury_if_ended(&mut self, user: UserId, directory: &Directory) {
        let topic = Topic::Keys(user);
        if let Some(proof) = directory.ending()
            && self.shared.cx.owns(topic.shard())
            && !self.shared.is_released(&topic)
        {
            self.take(grave_of(user), Records::one(proof), None);
        }
    }
}
