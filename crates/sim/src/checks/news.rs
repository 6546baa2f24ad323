//! A member who follows an honest relay's marks is told of each board after its last saved edit.

use tessellate_device::EditState;
use tessellate_wire::news::{Known, News, NewsMark};
use tessellate_wire::{BoardId, GroupId, Map, RelayId, RelaySigned};

use super::edits::Made;

/// Of the questions that a run asks in a member's name.
pub const NEWS_NONCE: u64 = u64::MAX;

#[derive(Default)]
pub struct Listings {
    marks: Map<(RelayId, GroupId), NewsMark>,
    /// How many edits had been made when the relay last listed the board.
    listed_after: Map<(RelayId, BoardId), usize>,
}

impl Listings {
    pub fn known(&self, relay: RelayId, group: GroupId) -> Known {
        Known { group, epoch: None, mark: self.marks.get(&(relay, group)).copied() }
    }

    pub fn see(&mut self, news: &RelaySigned<News>, edits_made: usize) {
        for page in news.statement.groups.iter().filter(|_| news.statement.nonce == NEWS_NONCE) {
            self.marks.insert((news.relay, page.group), page.mark);
            let boards = page.boards.iter().map(|board| BoardId { group: page.group, key: board.key });
            self.listed_after.extend(boards.map(|board| ((news.relay, board), edits_made)));
        }
    }

    pub fn untold<'a>(&self, relay: RelayId, group: GroupId, made: &'a [Made]) -> Option<&'a Made> {
        let is_untold = |(index, made): &(usize, &Made)| {
            (made.board.group, made.state) == (group, Some(EditState::Saved))
                && self.listed_after.get(&(relay, made.board)) <= Some(index)
        };
        made.iter().enumerate().find(is_untold).map(|(_, made)| made)
    }
}
