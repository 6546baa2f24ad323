//! Keeping groups' seats in line with users' directories, which other nodes of this relay may own.
//!
//! A new seat is [checked](checking) before the vote. A revocation is [carried](carrying) to the seats that exist.

pub mod carrying;
mod checking;

use tessellate_storage::Store;
use tessellate_wire::peer::{DirectoryMessage, Lane, PeerMessage};
use tessellate_wire::{NodeId, Shard, decode};

use super::Owner;

impl<S: Store> Owner<S> {
    pub(super) fn handle_directory_message(&mut self, from: NodeId, message: DirectoryMessage) {
        match message {
            DirectoryMessage::Check { check, assumptions } => {
                decode(&assumptions).into_iter().for_each(|assumed| self.start_check(from, check, assumed))
            }
            DirectoryMessage::Checked { check, agrees } => {
                self.shared.with_epochs(|epochs, host| epochs.handle_answer(host, check, agrees))
            }
            DirectoryMessage::Carry { group, revocations } => {
                decode(&revocations).into_iter().for_each(|carried| self.bring_to_group(group, carried))
            }
        }
    }

    fn own_node_for(&self, shard: Shard) -> NodeId {
        self.shared.cx.federation.owner(self.shared.cx.id.relay, shard)
    }

    fn tell_own_node(&mut self, to: NodeId, message: DirectoryMessage) {
        match to == self.shared.cx.id {
            true => self.handle_directory_message(to, message),
            false => self.shared.cx.send(to, Lane::Control, &PeerMessage::Directory(message)),
        }
    }
}
