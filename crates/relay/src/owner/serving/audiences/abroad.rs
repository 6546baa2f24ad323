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

    pub fn note_viewers(&mut self, board: BoardId, relay: RelayId, has_viewers: bool) {
        let Some(audience) = self.by_topic.get_mut(&Topic::Board(board)) else { return };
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
