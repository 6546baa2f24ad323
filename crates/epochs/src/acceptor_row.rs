//! An acceptor as it is stored. Its assents have a row of their own, which exists only while a slot is being decided.

use serde::{Deserialize, Serialize};
use tessellate_consensus::Acceptor;
use tessellate_storage::Store;
use tessellate_wire::epoch::{AcceptorState, Choice, Claim, PastVote, Proposal};
use tessellate_wire::{GroupId, RelaySet, RelaySigned};

use super::rows::GroupTable;
use tessellate_relay_base::rows::Table;

const ACCEPTORS: GroupTable<(), Lasting> = GroupTable::new(Table::Acceptors);
const ASSENTS: GroupTable<(), OpenSlot> = GroupTable::new(Table::Assents);

#[derive(Debug, Clone, Default)]
pub struct AcceptorRow {
    pub acceptor: Acceptor,
    /// The nonce of the announcement under which this group was recovered ahead of the sweep.
    pub recovered_in: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Lasting {
    slot: u64,
    promised: Claim,
    voted: Vec<Proposal>,
    recovered_in: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct OpenSlot {
    assented: Option<Choice>,
    /// The assents behind each vote, in the votes' order.
    proofs: Vec<Vec<RelaySigned<RelaySet>>>,
}

impl AcceptorRow {
    pub fn read(store: &dyn Store, group: GroupId) -> AcceptorRow {
        let lasting = ACCEPTORS.get(store, group, &());
        lasting.map(|lasting| AcceptorRow::complete(store, group, lasting)).unwrap_or_default()
    }

    /// The first `limit` groups from this one on.
    pub fn read_from(store: &dyn Store, from: GroupId, limit: usize) -> Vec<(GroupId, AcceptorRow)> {
        let rows = ACCEPTORS.across_groups(store, &from.0, limit).into_iter();
        rows.map(|(group, lasting)| (group, AcceptorRow::complete(store, group, lasting))).collect()
    }

    /// `stored` is the acceptor that this one replaces.
    pub fn write(&self, store: &mut dyn Store, group: GroupId, stored: &Acceptor) {
        let AcceptorState { slot, promised, voted, assented } = self.acceptor.state().clone();
        let (proposals, recovered_in) = (voted.iter().map(PastVote::proposal).collect(), self.recovered_in);
        ACCEPTORS.put(store, group, &(), &Lasting { slot, promised, voted: proposals, recovered_in });
        if has_assents(&self.acceptor) {
            let proofs = voted.into_iter().map(|vote| vote.assents).collect();
            ASSENTS.put(store, group, &(), &OpenSlot { assented, proofs });
        } else if has_assents(stored) {
            ASSENTS.delete(store, group, &());
        }
    }

    fn complete(store: &dyn Store, group: GroupId, lasting: Lasting) -> AcceptorRow {
        let Lasting { slot, promised, voted, recovered_in } = lasting;
        let OpenSlot { assented, proofs } = ASSENTS.get(store, group, &()).unwrap_or_default();
        let mut proofs = proofs.into_iter();
        let voted = voted.iter().map(|vote| PastVote::new(vote, proofs.next().unwrap_or_default())).collect();
        AcceptorRow { acceptor: AcceptorState { slot, promised, voted, assented }.into(), recovered_in }
    }
}

/// The groups with a vote whose slot is undecided.
pub fn open_votes(store: &mut dyn Store) -> Vec<GroupId> {
    let open = ASSENTS.across_groups(store, &[], usize::MAX).into_iter();
    open.filter(|(_, slot)| !slot.proofs.is_empty()).map(|(group, _)| group).collect()
}

fn has_assents(acceptor: &Acceptor) -> bool {
    acceptor.state().assented.is_some() || acceptor.state().voted.iter().any(|vote| !vote.assents.is_empty())
}
