//! A device that has asked for a removal sends no edit under the old key while five relays are in reach, unless
//! its calls for witnesses in the group's own cell have gone without a majority's durable answer for long enough, two
//! relays have said that it has none, or the removal has taken a minute.

use std::time::Duration;

use tessellate_device::Connectivity;
use tessellate_device::membership::{Asked, Change, ChangeId, Role};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{GroupId, Map, RelayId, RelaySet, Time, Topic};

use crate::{Dev, Message, Packet, Place, SimDevice};

/// Through two relays or more, and through one.
const SILENCE: Duration = Duration::from_secs(6);
const SILENCE_AT_ONE: Duration = Duration::from_secs(30);
/// A relay counts once it has had a call for this long.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// The answer that completes a majority is seen as it leaves the gateway.
const ON_ITS_WAY: Duration = Duration::from_millis(200);
const FIRST_CALL_WITHIN: Duration = Duration::from_millis(1100);
/// A device's waits begin a little before its call leaves it.
const SLACK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Removers {
    /// Each device's last removal of another user, and the epoch in which it asked.
    asked: Map<(Dev, GroupId), (ChangeId, u64)>,
    /// When it first called the roll for that, or for an earlier one that it overlaps.
    began: Map<(Dev, GroupId), Time>,
    calls: Map<(Dev, GroupId), Calls>,
    excused_until: Map<(Dev, GroupId), Time>,
}

/// Those that no majority has answered since the device last had no removal under way.
#[derive(Default)]
struct Calls(Vec<Call>);

struct Call {
    nonce: u64,
    at: Time,
    through: RelayId,
    /// Of it or a later one.
    answers: RelaySet,
    /// Its relay has said that too many owners are down.
    is_denied: bool,
}

impl Calls {
    fn see_call(&mut self, nonce: u64, asked: RelaySet, through: RelayId, at: Time) {
        if asked.len() >= MAJORITY && self.0.iter().all(|earlier| earlier.nonce != nonce) {
            self.0.push(Call { nonce, at, through, answers: RelaySet::default(), is_denied: false });
        }
    }

    fn see_answer(&mut self, nonce: u64, relay: RelayId) {
        if let Some(last) = self.0.iter().position(|call| call.nonce == nonce) {
            self.0[..=last].iter_mut().for_each(|call| _ = call.answers.insert(relay));
            self.0.retain(|call| call.answers.len() < MAJORITY);
        }
    }

    fn see_unasked(&mut self, nonce: u64, down: RelaySet) {
        let call = self.0.iter_mut().filter(|call| call.nonce == nonce);
        call.for_each(|call| call.is_denied = down.len() > RELAYS - MAJORITY);
    }

    fn show_no_majority(&self, now: Time) -> bool {
        let deniers: RelaySet =
            self.0.iter().filter(|call| call.is_denied).map(|call| call.through).collect();
        let failed = self.0.iter().filter(|call| call.at + ANSWERED_WITHIN <= now + SLACK);
        let relays: RelaySet = failed.map(|call| call.through).collect();
        let silence = if relays.len() > 1 { SILENCE } else { SILENCE_AT_ONE };
        deniers.len() > 1 || self.0.first().is_some_and(|call| call.at + silence <= now + SLACK)
    }
}

impl Removers {
    pub fn see_asked(&mut self, device: Dev, core: &SimDevice, group: GroupId, change: ChangeId) {
        let (membership, own) = (core.membership(), core.membership().identity().user());
        let mut waiting = membership.changes().filter(|it| it.group == Some(group) && it.outcome.is_none());
        // A removal is not signed before those, which wait for the edits.
        let follows_own_end = waiting.any(|it| match it.asked {
            Asked::Change(Change::Remove { user } | Change::SetRole { user, role: Role::Viewer }) => {
                user == own
            }
            ref asked => *asked == Asked::Change(Change::Leave),
        });
        if !follows_own_end && is_waiting_removal(core, change) {
            let earlier = self.asked.get(&(device, group));
            if earlier.is_none_or(|(earlier, _)| !is_waiting_removal(core, *earlier)) {
                self.calls.remove(&(device, group));
                self.began.remove(&(device, group));
            }
            self.asked.extend(membership.group(group).map(|info| ((device, group), (change, info.epoch))));
        }
    }

    pub fn see(&mut self, packet: &Packet, now: Time) {
        match (&packet.message, packet.from, packet.to) {
            (
                Message::ToRelay(ToRelay::Request(Request::AskWitnesses { topic, nonce, relays, .. })),
                Place::Device(device),
                gateway,
            ) => {
                if let Some((calls, through)) = self.calls_about(device, *topic).zip(gateway.relay()) {
                    calls.see_call(*nonce, *relays, through, now);
                    topic
                        .group()
                        .into_iter()
                        .for_each(|it| _ = self.began.entry((device, it)).or_insert(now));
                }
            }
            (Message::ToDevice(ToDevice::Unasked { topic, nonce, relays }), _, Place::Device(device)) => {
                if let Some(calls) = self.calls_about(device, *topic) {
                    calls.see_unasked(*nonce, *relays);
                }
            }
            _ => {}
        }
    }

    /// A witness that a liar withholds answers no call.
    pub fn see_passed_on(&mut self, packet: &Packet, now: Time) {
        if let (Message::ToDevice(ToDevice::Witness(witness)), Place::Device(device)) =
            (&packet.message, packet.to)
            && witness.statement.is_durable
            && let Some(calls) = self.calls_about(device, witness.statement.topic)
        {
            let was_excused = calls.show_no_majority(now);
            calls.see_answer(witness.statement.nonce, witness.relay);
            if let Some(group) = witness.statement.topic.group().filter(|_| was_excused) {
                self.excused_until.insert((device, group), now + ON_ITS_WAY);
            }
        }
    }

    fn calls_about(&mut self, device: Dev, topic: Topic) -> Option<&mut Calls> {
        let group = topic.group().filter(|group| topic == Topic::Board(group.first_board()))?;
        self.asked.contains_key(&(device, group)).then(|| self.calls.entry((device, group)).or_default())
    }

    /// A crash may have lost the request, and its id is then used again.
    pub fn see_device_start(&mut self, device: Dev, core: &SimDevice) {
        self.asked.retain(|(asker, _), (change, _)| *asker != device || is_waiting_removal(core, *change));
    }

    pub fn see_sent(&self, device: Dev, core: &SimDevice, group: GroupId, epoch: u64, now: Time) {
        if let Some(&(change, asked_in)) = self.asked.get(&(device, group))
            && matches!(core.connectivity(), Connectivity::Online { reachable, .. } if reachable.len() == 5)
            && self.calls.get(&(device, group)).is_none_or(|calls| !calls.show_no_majority(now))
            && self.excused_until.get(&(device, group)).is_none_or(|until| *until <= now)
            && self.began.get(&(device, group)).is_none_or(|at| now + FIRST_CALL_WITHIN < *at + LONGEST_WAIT)
        {
            assert!(
                epoch > asked_in || !is_waiting_removal(core, change),
                "{device:?} has asked for a removal in epoch {asked_in}, and sends an edit under its key"
            );
        }
    }
}

fn is_waiting_removal(core: &SimDevice, change: ChangeId) -> bool {
    let info = core.membership().change_info(change).filter(|info| info.outcome.is_none());
    info.is_some_and(|info| matches!(info.asked, Asked::Change(Change::Remove { .. })))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// A call every 2 s, through each of these relays in turn. Returns whether they excuse an edit `after_ms` the last.
    fn excuse(asked: usize, through: &[usize], after_ms: u64) -> bool {
        let (mut calls, asked) = (Calls::default(), RelayId::ALL[..asked].iter().copied().collect());
        let at = |nth: usize| Time(0) + ms(2000 * nth as u64);
        for (nth, relay) in through.iter().enumerate() {
            calls.see_call(nth as u64, asked, RelayId::ALL[*relay], at(nth));
        }
        calls.show_no_majority(at(through.len() - 1) + ms(after_ms))
    }

    #[test]
    fn only_calls_to_a_majority_that_have_had_their_time_at_two_relays_excuse_an_edit() {
        assert!(excuse(5, &[0, 0, 1], 2000) && excuse(5, &[0; 15], 2000));
        assert!(!excuse(2, &[0, 0, 1], 2000), "two relays are no majority");
        assert!(!excuse(5, &[0, 1, 1], 0), "the last call has only just left");
        assert!(!excuse(5, &[0; 14], 2000), "one relay may be lying");
    }
}
