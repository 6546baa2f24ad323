//! Keeping groups' seats in line with users' directories, which other nodes of this relay may own.
//!
//! A new seat is [checked](checking) before the vote. A revocation is [carried](carrying) to the seats that exist.

pub mod carrying;
mod checking;

use tessellate_group::{Directory, Revocation};
use tessellate_storage::Store;
use tessellate_wire::log::{Heads, Records};
use tessellate_wire::peer::{DirectoryMessage, Lane, PeerMessage};
use tessellate_wire::{GroupId, NodeId, Topic, UserId, decode, encode};

use self::carrying::is_carried;
use super::Owner;
use super::serving::lookup::{Purpose, invitations};

impl<S: Store> Owner<S> {
    pub(super) fn handle_directory_message(&mut self, from: NodeId, message: DirectoryMessage) {
        match message {
            DirectoryMessage::Check { check, assumptions } => {
                decode(&assumptions).into_iter().for_each(|assumed| self.start_check(from, check, assumed))
            }
            DirectoryMessage::Checked { check, finding } => {
                self.shared.with_epochs(|epochs, host| epochs.handle_answer(host, from.relay, check, finding))
            }
            DirectoryMessage::Carry { .. } if from.relay != self.shared.cx.id.relay => {}
            DirectoryMessage::Carry { user, invited, revocations } => {
                self.carrying.start_round(&mut self.shared.store, user, invited, revocations)
            }
        }
    }

    fn tell_node(&mut self, to: NodeId, message: DirectoryMessage) {
        match to == self.shared.cx.id {
            true => self.handle_peer(to, PeerMessage::Directory(message)),
            false => self.shared.cx.send(to, Lane::Control, &PeerMessage::Directory(message)),
        }
    }

    pub(super) fn tend_carrying(&mut self) {
        if self.upgrade.has_noted_seatings && !self.follower.is_repairing() {
            self.carrying.repeat_early_rounds(&mut self.shared.store);
        }
        for user in self.carrying.due(self.shared.cx.now()) {
            if !self.shared.cx.owns(Topic::Keys(user).shard())
                || self.start_lookup(user, Purpose::Carry).is_ok()
            {
                self.carrying.plan_next(&mut self.shared, user);
            }
        }
        for (group, revocations) in self.carrying.take_groups() {
            decode(&revocations).into_iter().for_each(|carried| self.bring_to_group(group, carried));
        }
    }

    /// A thief need not tell its user which groups it joins, so every owner of this relay looks among its own.
    pub(super) fn carry_to_owners(&mut self, user: UserId, directory: &Directory) {
        let in_force = || directory.in_force().filter(|(known, _)| is_carried(known));
        if self.upgrade.directories.note_searched(user) && in_force().next().is_some() {
            return self.carrying.plan(&mut self.shared, user);
        }
        let takes_all = !self.carrying.awaits_confirmations(user, self.shared.cx.now());
        if takes_all {
            // By now its maker has its receipts.
            self.bury_if_ended(user, directory);
        }
        let is_due = |(known, is_confirmed): &(&Revocation, bool)| match known.ends_account() {
            // Its maker first takes the other devices out, and then saves the work that has waited for that.
            true => *is_confirmed && takes_all,
            false => *is_confirmed || takes_all,
        };
        let revocations = Vec::from_iter(in_force().filter(is_due).map(|(known, _)| known));
        if revocations.is_empty() {
            return;
        }
        let (federation, relay) = (self.shared.cx.federation.clone(), self.shared.cx.id.relay);
        let invitations = invitations(&mut self.shared, user, &Heads::new(), &[]);
        let owners = federation.nodes().filter(|(node, info)| node.relay == relay && !info.shards.is_empty());
        for (node, _) in owners {
            let is_its = |group: &GroupId| federation.owner(relay, group.shard()) == node;
            let invited = invitations.iter().copied().filter(is_its).collect();
            let revocations = encode(&revocations).into();
            self.tell_node(node, DirectoryMessage::Carry { user, invited, revocations });
        }
    }

    fn bring_to_group(&mut self, group: GroupId, revocations: Vec<Revocation>) {
        let roster = self.shared.with_epochs(|epochs, host| epochs.roster(host, group));
        let Some(roster) = roster.filter(|_| self.shared.cx.owns(group.shard())) else { return };
        for intent in revocations.iter().filter_map(|revocation| roster.carry(revocation)) {
            if !self.shared.with_epochs(|epochs, host| epochs.is_pooled(host, &intent)) {
                self.take(Topic::Intents(group), Records::one(intent.record()), None);
            }
        }
    }
}
