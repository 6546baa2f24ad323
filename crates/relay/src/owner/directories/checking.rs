//! Comparing what a proposed epoch assumes with this relay's copy of a user's directory.

use tessellate_group::{Assumption, Directory};
use tessellate_storage::Store;
use tessellate_wire::peer::{DirectoryCheck, DirectoryMessage, Finding};
use tessellate_wire::{NodeId, Topic, encode};

use crate::owner::Owner;
use crate::owner::serving::lookup::Purpose;

impl<S: Store> Owner<S> {
    /// Passes on the acceptor's questions.
    pub(in crate::owner) fn ask_directories(&mut self) {
        while let Some((relay, check, assumptions)) = self.shared.epochs.poll_question() {
            let message = DirectoryMessage::Check { check, assumptions: encode(&assumptions).into() };
            self.tell_node(self.shared.cx.federation.owner(relay, Topic::Keys(check.user).shard()), message);
        }
    }

    /// The acceptor asks again if it gets no answer.
    pub(super) fn start_check(&mut self, asker: NodeId, check: DirectoryCheck, assumptions: Vec<Assumption>) {
        _ = self.start_lookup(check.user, Purpose::Check { asker, check, assumptions });
    }

    pub(in crate::owner) fn finish_check(
        &mut self,
        asker: NodeId,
        check: DirectoryCheck,
        assumptions: &[Assumption],
        directory: &Directory,
    ) {
        let agrees = assumptions.iter().all(|(premise, is_true)| directory.bears_out(premise) == *is_true);
        if !agrees && directory.in_force().next().is_some() {
            // The value may have had a vote before the revocation, and then has to be chosen.
            self.carrying.plan(&mut self.shared, check.user);
        }
        let finding = if agrees {
            Finding::Agrees
        } else if assumptions.iter().any(|(premise, is_true)| *is_true && directory.refutes(premise)) {
            Finding::Revoked
        } else {
            Finding::Disagrees
        };
        self.tell_node(asker, DirectoryMessage::Checked { check, finding });
    }
}
