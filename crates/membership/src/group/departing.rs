//! One group's share of the end of the user's account.

use tessellate_group::{Action, Identity, Revocation, Role, Roster, SeatKind};

use super::{Context, Goal, Group};
use crate::Status;

/// Whether the group can do without the user.
pub(crate) enum WayOut {
    Open,
    /// Only consensus can say which of two admins has gone first.
    AfterNotice,
    None,
}

impl Group {
    pub fn way_out(&mut self, context: &mut Context) -> WayOut {
        let (user, unix_s) = (context.account.identity().user(), context.host.clock().unix_s);
        if !self.is_live_admin() || self.info().is_leaving {
            return WayOut::Open;
        }
        let Some(roster) = self.member(context.host, context.account).map(|it| it.roster()) else {
            return WayOut::None;
        };
        if is_alone(roster) || roster.has_notice_of(user, unix_s) {
            WayOut::Open
        } else if !roster.may_retire(user, unix_s) {
            WayOut::None
        } else if roster.is_on_seventh() {
            WayOut::AfterNotice
        } else {
            WayOut::Open
        }
    }

    pub fn give_notice(&mut self, context: &mut Context, stands: bool) {
        self.wish(context, Goal::Act(Action::Notice(stands)), None);
    }

    pub fn take_back_notice(&mut self, context: &mut Context) {
        let (user, unix_s) = (context.account.identity().user(), context.host.clock().unix_s);
        let is_asked = self.wishes.values().any(|wish| matches!(wish.goal, Goal::Act(Action::Notice(true))));
        let member = self.is_live_admin().then(|| self.member(context.host, context.account)).flatten();
        if is_asked || member.is_some_and(|member| member.roster().has_notice_of(user, unix_s)) {
            self.give_notice(context, false);
        }
    }

    /// Whether a device whose user has ended still has work here that it can do alone.
    pub fn is_departing(&self) -> bool {
        self.is_live()
            && !self.info().needs_upgrade
            && (self.has_urgent_wishes() || self.catch_up.is_behind())
    }

    /// Takes the next step out of the group, if the user has ended. Returns whether it has made a wish.
    pub(super) fn depart(&mut self, context: &mut Context) -> bool {
        let account = &*context.account;
        let Some(end) = account.directory.end().filter(|_| account.proof.calls_for_departure()) else {
            return false;
        };
        if !self.is_live() || self.has_urgent_wishes() || self.catch_up.is_behind() {
            return false;
        }
        let is_leaving = self.info().is_leaving;
        let Some(member) = self.member(context.host, account) else { return false };
        let mut stages = stages(member.roster(), account.identity(), end, account.proof.is_own);
        stages.iter_mut().for_each(|stage| stage.retain(|it| !is_leaving || *it != Action::Leave));
        // One that has been refused is not asked for again.
        stages
            .into_iter()
            .any(|stage| stage.into_iter().filter(|it| self.ask_once(context, it.clone())).count() > 0)
    }

    fn is_live(&self) -> bool {
        self.info().status == Status::Member && !self.is_kept()
    }

    fn is_live_admin(&self) -> bool {
        self.is_live() && self.info().role == Some(Role::Admin)
    }
}

fn is_alone(roster: &Roster) -> bool {
    roster.users().nth(1).is_none()
}

/// What is left to ask for. A leave waits for another member, so the device first does what it can commit by itself.
fn stages(roster: &Roster, own: &Identity, end: Revocation, removes_others: bool) -> Vec<Vec<Action>> {
    if is_alone(roster) {
        return vec![vec![Action::Delete]];
    }
    let (user, role) = (own.user(), roster.role(own.user()));
    let others = roster.seats().filter(|(device, seat)| {
        seat.user == user && *device != own.device() && matches!(seat.kind, SeatKind::Device | SeatKind::Code)
    });
    let others = others.filter(|_| removes_others).map(|(device, _)| Action::RemoveDevice(device));
    let step_down = match roster.heir_of(user) {
        _ if roster.is_on_seventh() => (role > Some(Role::Viewer)).then(|| Action::Retire(end.into())),
        Some(heir) => Some(Action::SetRole { user: heir, role: Role::Admin }),
        None => (role == Some(Role::Admin) && roster.owner() != Some(user) && roster.may_leave(user))
            .then_some(Action::SetRole { user, role: Role::Viewer }),
    };
    vec![others.chain(step_down).collect(), Vec::from_iter(roster.may_leave(user).then_some(Action::Leave))]
}
