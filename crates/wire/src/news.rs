//! Which of some groups' boards have been edited since a device last asked a relay.

use serde::{Deserialize, Serialize};

use crate::{BoardKey, GroupId, Hash, Signable};

/// A place in one node's list of edited boards. It means nothing to any other node, which then lists every board.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewsMark {
    /// Which start of the node gave it out.
    pub boot: u64,
    pub position: u64,
}

/// How much a device has heard of a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    pub group: GroupId,
    pub epoch: Option<u64>,
    /// The last from the relay that is asked.
    pub mark: Option<NewsMark>,
}

/// "After you chose this nonce, these were all of those groups that differed from what you knew."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    pub nonce: u64,
    /// Each node answers for the run of the question's groups that it owns.
    first: GroupId,
    count: u16,
    /// Of that run, so that the relay which passes the question on can change no mark and drop no group.
    digest: Hash,
    pub groups: Vec<GroupNews>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupNews {
    pub group: GroupId,
    /// The newest that the relay holds.
    pub epoch: Option<u64>,
    /// In the order of their last edits.
    pub boards: Vec<BoardNews>,
    /// For the next question.
    pub mark: NewsMark,
    pub has_more: bool,
    /// The relay may have lost records or turned some away, so it does not say that this is all.
    pub is_behind: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoardNews {
    pub key: BoardKey,
    /// When the relay last took an edit, to within a minute. Zero if it has only been refilled with them.
    pub edited_unix_s: u64,
}

impl Signable for News {
    const PURPOSE: &'static str = "tessellate news";
}

impl Known {
    /// Whether a question may name these.
    pub fn are_askable(groups: &[Known]) -> bool {
        (1..=crate::limits::MAX_NEWS_GROUPS).contains(&groups.len())
            && groups.is_sorted_by(|earlier, later| earlier.group < later.group)
    }
}

impl News {
    /// The run must be [askable](Known::are_askable).
    pub fn new(nonce: u64, run: &[Known], groups: Vec<GroupNews>) -> News {
        News { nonce, first: run[0].group, count: run.len() as u16, digest: digest_of(run), groups }
    }

    /// The run of the question's groups that this answers, if it reached the relay as it was asked.
    pub fn answers<'a>(&self, asked: &'a [Known]) -> Option<&'a [Known]> {
        let start = asked.binary_search_by_key(&self.first, |known| known.group).ok()?;
        asked[start..].get(..self.count.into()).filter(|run| digest_of(run) == self.digest)
    }
}

fn digest_of(run: &[Known]) -> Hash {
    Hash::of("tessellate known", &run)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asked() -> Vec<Known> {
        let mark = Some(NewsMark { boot: 1, position: 2 });
        (0..5).map(|id| Known { group: GroupId([id; 32]), epoch: Some(3), mark }).collect()
    }

    #[test]
    fn an_answer_names_the_run_that_it_was_made_for() {
        let asked = asked();
        assert_eq!(News::new(7, &asked[1..4], Vec::new()).answers(&asked), Some(&asked[1..4]));
    }

    #[test]
    fn an_answer_to_a_question_that_was_altered_on_the_way_answers_nothing() {
        let (mut advanced, mut thinned) = (asked(), asked());
        advanced[2].mark = Some(NewsMark { boot: 1, position: 9 });
        thinned.remove(2);
        for altered in [advanced, thinned] {
            assert_eq!(News::new(7, &altered, Vec::new()).answers(&asked()), None);
        }
    }
}
