//! Keeping old key links and past members out of Welcomes, whose size would otherwise grow with the group's age.
//!
//! Every 64th epoch closes a *chapter*: the history since the last one. Its committer supplies the key links, and
//! everyone adds the roster's [`Past`]. Relays keep it for good. A Welcome holds only what has come since. The roster
//! names the newest chapter by its hash, and each names the one before, so a newcomer can take them from any one relay.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::{Hash, Map, decode, encode};

use crate::error::require;
use crate::history::{History, HistoryDigest};
use crate::roster::Past;
use crate::value::part_hash;
use crate::{Error, Roster};

pub const CHAPTER_EPOCHS: u64 = 64;
/// Only the first chapter of a group that is older than rules version 3 can be larger.
const MAX_CHAPTER_BYTES: usize = MAX_FRAME_BYTES / 2;
/// A past that is larger is spread over the chapters that follow.
const MAX_PAST_BYTES: usize = MAX_FRAME_BYTES / 4;

/// The committer's part.
#[derive(Serialize, Deserialize)]
struct Contents {
    previous: Option<Hash>,
    history: History,
}

/// Encoded, as relays store and serve it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Chapter(pub Bytes);

/// Where the closed chapters end.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    chapter: Option<Hash>,
    epochs: u64,
    links: u64,
    digest: HistoryDigest,
    /// The epochs whose [`Past`] the chapters hold.
    pub filed_epochs: u64,
}

/// Those that someone has gathered, in order to start from a Welcome.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Chapters(Map<Hash, Chapter>);

impl Chapter {
    pub fn hash(&self) -> Hash {
        part_hash(&self.0)
    }

    pub fn previous(&self) -> Option<Hash> {
        decode_first(&self.0).ok().and_then(|(previous, _)| previous)
    }

    /// The committer's part of what the epoch after `roster`'s should close, given the whole history.
    pub(crate) fn due(roster: &Roster, history: &History) -> Option<Chapter> {
        let bookmark =
            Some(roster.bookmark()).filter(|mark| mark.epochs + CHAPTER_EPOCHS <= roster.next_epoch())?;
        let contents = Contents { previous: bookmark.chapter, history: bookmark.rest_of(history) };
        Some(Chapter(encode(&contents).into())).filter(|chapter| chapter.0.len() <= MAX_CHAPTER_BYTES)
    }
}

impl Bookmark {
    /// After an epoch that follows `before`. If its committer has supplied a chapter, that is returned complete.
    pub fn after(before: &Roster, supplied: Option<&Chapter>) -> Result<(Bookmark, Option<Chapter>), Error> {
        let bookmark = before.bookmark();
        let open_epochs = before.next_epoch() - bookmark.epochs;
        let Some(supplied) = supplied else {
            require(open_epochs != CHAPTER_EPOCHS, "the epoch closes no chapter")?;
            return Ok((bookmark, None));
        };
        let Contents { previous, history } = decode(&supplied.0)?;
        let is_true = previous == bookmark.chapter && bookmark.digest_with(&history) == before.history;
        require(is_true && open_epochs >= CHAPTER_EPOCHS, "the chapter is not the group's history")?;
        let (filed_epochs, past) = bookmark.next_past(before);
        let chapter = Chapter([&supplied.0[..], &past].concat().into());
        let bookmark = Bookmark {
            chapter: Some(chapter.hash()),
            epochs: before.next_epoch(),
            links: bookmark.links + history.links.len() as u64,
            digest: before.history,
            filed_epochs,
        };
        Ok((bookmark, Some(chapter)))
    }

    /// As much of the past that no chapter holds as fits one, encoded, and the epoch where that ends.
    fn next_past(&self, roster: &Roster) -> (u64, Vec<u8>) {
        let mut epochs = roster.next_epoch() - self.filed_epochs;
        loop {
            let past = roster.past(self.filed_epochs..self.filed_epochs + epochs).to_bytes();
            if past.len() <= MAX_PAST_BYTES {
                return (self.filed_epochs + epochs, past);
            }
            epochs /= 2;
        }
    }

    /// What no chapter holds yet.
    pub fn rest_of(&self, whole: &History) -> History {
        History {
            hashes: whole.hashes[self.epochs as usize..].to_vec(),
            links: whole.links[self.links as usize..].to_vec(),
        }
    }

    pub fn digest_with(&self, rest: &History) -> HistoryDigest {
        self.digest.extended(&rest.hashes, &rest.links)
    }
}

impl Chapters {
    /// Takes as much of a relay's answer as goes back from `wanted`. Returns the next one that is missing.
    pub fn add(&mut self, wanted: Hash, newest_first: impl IntoIterator<Item = Bytes>) -> Option<Hash> {
        let mut expected = Some(wanted);
        for chapter in newest_first.into_iter().map(Chapter) {
            let Some(hash) = expected.filter(|hash| *hash == chapter.hash()) else { break };
            expected = chapter.previous();
            self.0.insert(hash, chapter);
        }
        self.back_from(expected).err()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Chapter> {
        self.0.values()
    }

    /// The closed chapters and `rest` as one history, and the past that they hold.
    pub(crate) fn whole(&self, bookmark: Bookmark, rest: History) -> Result<(History, Past), Error> {
        let (mut whole, mut filed) = (History::default(), Past::default());
        for chapter in self.back_from(bookmark.chapter).map_err(Error::ChapterMissing)?.into_iter().rev() {
            let (Contents { history, .. }, past) = decode_first(&chapter.0)?;
            whole.append(history);
            filed.append(Past::from_bytes(past)?);
        }
        whole.append(rest);
        let is_as_marked =
            whole.hashes.len() as u64 >= bookmark.epochs && whole.links.len() as u64 >= bookmark.links;
        require(is_as_marked, "the chapters are shorter than the roster says").map(|()| (whole, filed))
    }

    pub(crate) fn back_from(&self, mut next: Option<Hash>) -> Result<Vec<&Chapter>, Hash> {
        let mut found = Vec::new();
        while let Some(hash) = next {
            let chapter = self.0.get(&hash).ok_or(hash)?;
            next = chapter.previous();
            found.push(chapter);
        }
        Ok(found)
    }
}
