//! No store ever holds a value that was deleted before its user's add, or written by its remover after the call.

use tessellate_wire::UserId;

use super::{Call, End, Harm, History, Item, Work, value_of};
use crate::World;

impl History {
    pub(super) fn check_leaks(&mut self, world: &World) {
        let (mut to_newcomers, mut to_removed) = (Vec::new(), Vec::new());
        for (work, device) in
            self.works.iter().flat_map(|it| world.devices().into_iter().map(move |to| (it, to)))
        {
            let (user, is_held) = (world.user(device), |key| world.has_ever_stored(device, &value_of(key)));
            match &work.item {
                Item::Erasure { key, .. } if self.precedes_every_add(work, user) && is_held(key) => {
                    to_newcomers
                        .push(format!("{device:?} holds what was deleted before its add, by {work:?}"));
                }
                Item::Value { key, .. } => {
                    let removal = self.calls.iter().find(|call| self.shields(call, work, user));
                    let leak = removal.filter(|_| is_held(key));
                    to_removed
                        .extend(leak.map(|call| format!("{device:?} holds {work:?}, made after {call:?}")));
                }
                _ => {}
            }
        }
        self.report(Harm::LeakToNewcomer, to_newcomers);
        self.report(Harm::LeakToRemovedUser, to_removed);
    }

    /// A board that was being detached has a copy, which the erasure need not have reached.
    fn precedes_every_add(&self, erasure: &Work, user: UserId) -> bool {
        let adds = self.calls.iter().filter(|call| call.grants(user).is_some());
        !self.first_roles.contains_key(&user)
            && erasure.saved.is_some()
            && adds.chain(self.detaches(erasure.board)).all(|call| erasure.is_saved_before(call))
    }

    /// The user may stay in the group to which a board has moved, and a user who is added again reads everything.
    fn shields(&self, removal: &Call, value: &Work, user: UserId) -> bool {
        let Some(End::Done(ended)) = removal.end else { return false };
        removal.shuts_out() == Some(user)
            && removal.user != user
            && (removal.device == value.device && removal.at < value.made.0)
            && removal.scope.contains(&value.board.group)
            && self.troubled_from.is_none_or(|trouble| ended < trouble)
            && self.detaches(value.board).next().is_none()
            && !self.may_be_back(user, removal)
    }
}
