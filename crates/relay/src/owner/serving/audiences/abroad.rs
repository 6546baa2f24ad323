//! Which other relays have viewers of a board. Each is taken to have some until it says otherwise.

use tessellate_wire::{BoardId, RelayId, RelaySet, Time, Topic};

use super::Audiences;
use crate::owner::timers::REMIND_EVERY;

impl Audiences {
    /// None if the board has no listener here, since nothing would remember their answers.
    pub fn relays_with_viewers(&mut self, topic: &Topic) -> RelaySet {
        let audience = self.audience(topic).map(|it| &*it).filter(|_| matches!(topic, Topic::Board(_)));
        let has_viewers = |relay: &RelayId| audience.is_some_and(|it| !it.unviewed_at.contains(*relay));
        RelayId::ALL.into_iter().filter(has_viewers).collect()
    }

    pub fn viewers_here(&mut self, board: BoardId) -> u8 {
        self.audience(&Topic::Board(board)).map_or(0, |it| it.viewers().try_into().unwrap_or(u8::MAX))
    }

    /// At all relays but one, as far as the `own` one has heard.
    pub fn viewers_apart_from(&mut self, board: BoardId, relay: RelayId, own: RelayId) -> u8 {
        let mut counts = self.audience(&Topic::Board(board)).map(|it| it.viewers_at).unwrap_or_default();
        counts[own.index()] = self.viewers_here(board);
        relay.others().fold(0, |sum, other| sum.saturating_add(counts[other.index()]))
    }

    pub fn note_viewers(&mut self, board: BoardId, relay: RelayId, has_viewers: bool, count: u8) {
        let Some(audience) = self.by_topic.get_mut(&Topic::Board(board)) else { return };
        audience.viewers_at[relay.index()] = count;
        if has_viewers {
            audience.unviewed_at.remove(relay);
        } else {
            audience.unviewed_at.insert(relay);
        }
    }

    /// A peer's records have waited for their batch, so it may have missed the word of a first viewer here.
    pub fn note_unforwarded(&mut self, topic: &Topic, now: Time) {
        if let (Topic::Board(board), Some(audience)) = (topic, self.audience(topic))
            && !audience.live_links.is_empty()
            && now >= audience.may_remind_at
        {
            audience.may_remind_at = now + REMIND_EVERY;
            self.newly_viewed.push(*board);
        }
    }
}
