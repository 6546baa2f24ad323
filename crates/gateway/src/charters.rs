//! Bringing devices' copies of the federation up to date.

use bytes::Bytes;
use tessellate_wire::charter::Edition;
use tessellate_wire::device::ToDevice;
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::{Refusal, RelayId, encode};

use super::Gateway;
use super::sessions::Stage;
use crate::SessionId;
use crate::context::Context;

/// A device works as well with an old map, so open sessions hear of a new one at this rate.
const MAP_BYTES_PER_TICK: usize = 256 << 10;
/// A write, and the device's checking and storing, count as this much.
const SESSION_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Charters {
    /// The messages for the present charter, which all sessions share.
    whole: Option<Bytes>,
    maps: [Option<Bytes>; RELAYS],
    /// The sessions that the round under way has yet to reach, and the edition when it began.
    untold: Vec<SessionId>,
    round: Edition,
}

impl Gateway {
    /// New keys and features cannot wait, since receipts and records depend on them.
    pub fn handle_new_charter(&mut self, cx: &mut Context, earlier: Edition) {
        (self.charters.whole, self.charters.maps) = Default::default();
        if !cx.federation.edition().differs_only_in_maps(&earlier) {
            for id in self.ready_sessions() {
                self.share_charter(cx, id).map(drop).unwrap_or_else(|refusal| self.dismiss(cx, id, refusal));
            }
        }
    }

    /// A round ends before the next begins, so a series of changes keeps no session waiting for ever.
    pub(super) fn share_maps(&mut self, cx: &mut Context) {
        // The steps of a plan are not worth a round.
        let is_news =
            |(operator, told): (&Operator, u64)| operator.map_version != told && operator.plan.is_empty();
        if self.charters.untold.is_empty()
            && cx.federation.relays.iter().zip(self.charters.round.map_versions).any(is_news)
        {
            (self.charters.untold, self.charters.round) = (self.ready_sessions(), cx.federation.edition());
        }
        let mut spent = 0;
        while let Some(id) = self.charters.untold.pop_if(|_| spent < MAP_BYTES_PER_TICK) {
            spent += self.share_charter(cx, id).unwrap_or(0);
        }
    }

    /// Returns the cost in bytes. Fails if the device is too old for what the federation has turned on.
    pub(super) fn share_charter(&mut self, cx: &mut Context, id: SessionId) -> Result<usize, Refusal> {
        let (edition, Some(session)) = (cx.federation.edition(), self.sessions.get_mut(id)) else {
            return Ok(0);
        };
        let lacking = edition.features.shared_with(cx.asked_of_devices).without(session.release.features);
        let news = self.charters.news_for(cx, &mut session.edition);
        news.iter().for_each(|message| _ = self.sessions.push(cx, id, Pace::Lazy, message, usize::MAX));
        let cost = news.iter().map(|message| SESSION_BYTES + message.len()).sum();
        if lacking.is_empty() { Ok(cost) } else { Err(Refusal::Outdated { lacking }) }
    }

    fn ready_sessions(&self) -> Vec<SessionId> {
        self.sessions.matching(|session| matches!(session.stage, Stage::Ready { .. }))
    }
}

impl Charters {
    /// What a device lacks that has `known`, which becomes what it will have.
    fn news_for(&mut self, cx: &Context, known: &mut Edition) -> Vec<Bytes> {
        let edition = cx.federation.edition();
        if edition.has_news_for(known) && !edition.differs_only_in_maps(known) {
            *known = edition;
            let whole = || encode(&ToDevice::Charter(Box::new(cx.charter.as_ref().clone()))).into();
            return vec![self.whole.get_or_insert_with(whole).clone()];
        }
        let mut news = Vec::new();
        for seat in RelayId::ALL {
            let (operator, version) = (cx.federation.operator(seat), &mut known.map_versions[seat.index()]);
            if operator.map_version > *version {
                *version = operator.map_version;
                let map = || encode(&ToDevice::Map(Box::new(cx.charter.signed_map(seat)))).into();
                news.push(self.maps[seat.index()].get_or_insert_with(map).clone());
            }
        }
        news
    }
}
