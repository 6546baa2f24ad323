//! Bringing a group under the newest rules that the operators have turned on.

use tessellate_group::{Action, Role};

use super::{Context, Group};

/// A device in use rotates its keys every week. One that is left behind after this long only has to be upgraded.
const LONGEST_WAIT_S: u64 = 30 * 24 * 3600;

impl Group {
    /// The first device to say so waits until it has another intent, so that an upgrade alone makes no epochs.
    /// Returns whether it has made a wish.
    pub(super) fn announce_rules(&mut self, context: &mut Context) -> bool {
        let (rules, device) = (context.rules_in_use(), context.account.identity().device());
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return false };
        if roster.oldest_rules() >= rules {
            self.is_summary_stored &= self.summary.rules_held_up_unix_s.take().is_none();
            return false;
        }
        let has_intent = self.wishes.values().any(|wish| wish.intent.is_some() && !wish.is_leave());
        if roster.rules_of(device) < rules {
            return (has_intent || roster.can_any_follow(rules))
                && self.ask_once(context, Action::FollowRules(rules));
        }
        has_intent
            && self.info().role == Some(Role::Admin)
            && roster.newest_rules() < rules
            && context.host.date().is_some_and(|unix_s| self.has_waited_out_those_behind(rules, unix_s))
            && self.ask_once(context, Action::AcceptRules(rules))
    }

    /// Old keys alone show no absence, since a device does not rotate them while it is alone in the group.
    fn has_waited_out_those_behind(&mut self, rules: u16, unix_s: u64) -> bool {
        let (Some(since), Some(replica)) = (self.summary.rules_held_up_unix_s, &self.replica) else {
            self.summary_mut().rules_held_up_unix_s = Some(unix_s);
            return false;
        };
        let roster = replica.member.roster();
        let behind = roster.devices_behind(rules).filter_map(|device| roster.seat(device));
        unix_s.saturating_sub(behind.map(|seat| seat.keyed_unix_s).fold(since, u64::max)) >= LONGEST_WAIT_S
    }
}
