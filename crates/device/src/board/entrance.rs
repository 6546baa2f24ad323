//! Where a snapshot leads into the own relay's logs. Its author may have had other names for a liar's stories, and
//! several stories may go on from one of its heads.

use tessellate_wire::log::{Head, Heads, LogId, head_of};
use tessellate_wire::retired::is_mark;
use tessellate_wire::{Map, Set};

use super::replica::{Replica, StreamKey};
use super::snapshot::Snapshot;
use crate::reading::cursor::{Cursor, Relation};
use crate::reading::feed::Feed;
use crate::reading::renaming::Renaming;

struct Entrance {
    /// The author's name.
    story: LogId,
    /// The relay's.
    log: LogId,
    head: Head,
}

/// How far a snapshot takes a reader, by the relay's names.
pub(super) fn reach(covers: &Heads, trimmed: &Heads, feed: &Feed) -> Heads {
    entrances(covers, trimmed, feed).iter().map(|it| (it.log, it.head)).collect()
}

/// The story of the log that a snapshot covers up to exactly this head.
pub(super) fn story_ending_at(covers: &Heads, log: LogId, head: Head) -> Option<LogId> {
    covers.iter().find(|(story, end)| *end == head && story.is_family_of(log)).map(|(story, _)| *story)
}

impl Snapshot {
    /// Returns its [`reach`], and places each record that it carries in every log which has that record.
    /// A fence may name any one of those. `cursor` is where the reader stands.
    pub(super) fn enter(&mut self, trimmed: &Heads, feed: &Feed, cursor: &Cursor) -> Heads {
        // A lie may have made its author step back in a retired log, which the mark still stands for.
        let named: Set<LogId> = self.covers.iter().map(|(log, _)| *log).collect();
        let retired = self.retired.heads().into_iter().filter(|it| !is_mark(it) && !named.contains(&it.0));
        let covers: Heads = self.covers.iter().copied().chain(retired).collect();

        let entrances = entrances(&covers, trimmed, feed);
        let mut homes: Map<LogId, Vec<LogId>> =
            covers.iter().map(|(story, _)| (*story, Vec::new())).collect();
        for &Entrance { story, log, head } in &entrances {
            // Only the relay's word would link the story to what has been read under another name.
            if log == story || matches!(cursor.relation(log, head), Relation::Ahead | Relation::Read) {
                homes.entry(story).or_default().push(log);
            }
        }
        self.pending.relocate(|story| homes.get(&story).cloned());
        entrances.iter().map(|it| (it.log, it.head)).collect()
    }

    /// Call it once entered. The logs in which hashes show that the reader has read another story, although no relay
    /// may have named a second one.
    pub(super) fn logs_that_differ(
        &self,
        streams: &Map<StreamKey, u64>,
        covered: &Heads,
        reader: &Replica,
        cursor: &Cursor,
    ) -> Set<LogId> {
        let (own, merged) = (&reader.pending, |stream: &StreamKey| streams.get(stream).copied().unwrap_or(0));
        let unread = self.pending.logs_that_differ(own, |place| cursor.has_read(place), |it| reader.next(it));
        let left_out =
            own.logs_that_differ(&self.pending, |(log, at)| at <= head_of(covered, log).position, merged);
        let conflicts =
            covered.iter().filter(|(log, head)| cursor.relation(*log, *head) == Relation::Conflicts);
        conflicts.map(|(log, _)| *log).chain(unread).chain(left_out).collect()
    }
}

/// Each story goes by its likeliest name, unless the relay has told another under that. A log that this leaves short of
/// its start is entered there, if that is one of the snapshot's heads, and else by the story of its own name.
fn entrances(covers: &Heads, trimmed: &Heads, feed: &Feed) -> Vec<Entrance> {
    let cursor = Cursor::at(covers.clone(), false);
    let mut renaming =
        feed.target().map(|heads| Renaming::towards(heads, trimmed, &cursor)).unwrap_or_default();
    renaming.follow_starts(covers, trimmed);
    let mut all: Vec<Entrance> = (covers.iter())
        .map(|&(story, head)| Entrance { story, log: renaming.of(story), head })
        .filter(|it| it.head.position > 0)
        .filter(|it| !feed.may_tell_another_story(it.log, it.head) || trimmed.contains(&(it.log, it.head)))
        .collect();
    for &(log, head) in trimmed {
        let leads_in = |it: &Entrance| it.log == log && (it.head == head || it.head.position > head.position);
        let by_name = || {
            let end = head_of(covers, log);
            (end.position > head.position && !feed.may_tell_another_story(log, end)).then_some((log, end))
        };
        if !all.iter().any(leads_in)
            && let Some((story, head)) = story_ending_at(covers, log, head).zip(Some(head)).or_else(by_name)
        {
            all.retain(|it| it.log != log);
            all.push(Entrance { story, log, head });
        }
    }
    all
}
