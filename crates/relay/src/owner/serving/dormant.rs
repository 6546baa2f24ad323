//! Taking over a device's subscriptions to its dormant topics, without loading those that have not changed.

use tessellate_storage::Store;
use tessellate_wire::device::{Interest, Operation, ToDevice};
use tessellate_wire::dormant::Dormant;
use tessellate_wire::link::Pace;
use tessellate_wire::{GroupId, Refusal, Topic};

use super::audiences::Seat;
use crate::epochs::{Access, Caller};
use crate::owner::Owner;
use crate::rows::Table;

impl<S: Store> Owner<S> {
    pub(super) fn resubscribe(&mut self, caller: Caller, topics: &[Dormant]) -> Result<(), Refusal> {
        if topics.len() > Dormant::AT_ONCE {
            return Err(Refusal::TooLarge {
                what: "a list of topics".into(),
                limit: Dormant::AT_ONCE as u64,
            });
        }
        let mut unchanged = Vec::new();
        for dormant @ &Dormant { topic, digest } in topics {
            if self.has_nothing_to_tell(caller, dormant) {
                let is_live = dormant.interest() == Interest::Live;
                let seat = if is_live { Seat::Live } else { Seat::Hint { is_told: false } };
                self.shared.audiences.seat(topic, caller, seat);
                if let Some(group) = topic.group() {
                    self.run_epochs(|epochs, host| epochs.handle_subscribed(host, caller, group));
                }
                unchanged.push(digest);
            } else if let Err(refusal) =
                self.check_owned(topic).and_then(|()| self.subscribe(caller, topic, dormant.interest(), None))
            {
                self.shared.refuse(caller.session, topic, Operation::Subscribe, refusal);
            }
        }
        if !unchanged.is_empty() {
            self.shared.audiences.links.reply(caller.session, Pace::Lazy, &ToDevice::Unchanged(unchanged));
        }
        Ok(())
    }

    /// Whether a subscription would be admitted, and would show and ask nothing new.
    fn has_nothing_to_tell(&mut self, caller: Caller, dormant @ &Dormant { topic, .. }: &Dormant) -> bool {
        let is_routine = match topic {
            _ if !self.shared.cx.owns(topic.shard()) => false,
            Topic::Keys(user) | Topic::Inbox(user) => user == caller.user,
            Topic::Board(board) => board.is_first() && self.is_plain_reader(caller, board.group),
            _ => false,
        };
        is_routine
            && self.shared.peek(&topic, |state, _| Dormant::at(topic, state.epoch(), state.heads()))
                == *dormant
    }

    /// Whether the device may read the group, and no snapshot there awaits a member's confirmation. It caches nothing.
    fn is_plain_reader(&mut self, Caller { device, .. }: Caller, group: GroupId) -> bool {
        let shared = &mut self.shared;
        shared.heavy_reads.check(group.0).is_ok()
            && !shared.epochs.is_suspended(group, device)
            && shared.with_epochs(|epochs, host| epochs.access(host, group, device) >= Access::Read)
            && shared.with_epochs(|epochs, host| epochs.knows_readers(host, group))
            && shared.store.get(&Table::Proposed.key(&group.first_board().to_bytes())).is_none()
            && self.check_briefed(group).is_ok()
    }
}
