//! The content of a group's index: a Yjs map with a text for each title that a board has been given.
//!
//! Each text has a key of its own, and holds the board's key, a date and the title. So no entry builds on another's,
//! and a renaming only has to delete the entries that it has seen. Of those that remain, the latest counts.
//!
//! A second map has entries of the same form, with no title, for the boards in the trash. A third has bytes for each
//! board since release 0.8: its key, when it was made, and by whom.

use std::collections::BTreeMap;

use tessellate_wire::{BoardKey, UserId, decode, encode};

use super::block::{Anchor, Block, Content, Parent, kind};
use super::ids::{Id, Ids};
use super::reader::Reader;
use super::state::BoardState;
use super::union::Union;
use super::writer::Writer;

const TITLES: &str = "titles";
const TRASH: &str = "trash";
const MADE: &str = "made";
/// The tag of a value that is a string.
const TEXT: u8 = 119;
const BYTES: u8 = 116;

#[derive(Debug, Default, Clone, PartialEq)]
pub struct Title {
    pub text: String,
    pub given_unix_s: u64,
    /// When the board was put in the trash, while it is there.
    pub trashed_unix_s: Option<u64>,
    /// The board's entries, the losers included.
    entries: Vec<Id>,
    trash_entries: Vec<Id>,
    /// Of several claims, the least.
    pub making: Option<Making>,
    making_entries: Vec<Id>,
}

/// By the word of an editor. They sort in the order in which the boards were made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Making {
    pub unix_s: u64,
    entry: Id,
    pub user: UserId,
}

impl Title {
    pub fn is_given(&self) -> bool {
        !self.entries.is_empty()
    }

    /// Takes the board out of the trash, and returns the update that does the same to the index.
    pub fn untrash(&mut self) -> Option<Vec<u8>> {
        self.trashed_unix_s = None;
        deleting(std::mem::take(&mut self.trash_entries))
    }

    /// The update that takes all of these out of the index.
    pub fn erasing(titles: impl Iterator<Item = Title>) -> Option<Vec<u8>> {
        deleting(
            titles
                .flat_map(|title| [title.entries, title.trash_entries, title.making_entries].concat())
                .collect(),
        )
    }
}

impl BoardState {
    /// It passes over whatever else an editor has put in the index.
    pub fn titles(&self) -> BTreeMap<BoardKey, Title> {
        let ((union, _), mut titles) = (self.gather(&[]), BTreeMap::<BoardKey, Title>::new());
        for block in union.blocks.iter().filter(|block| !union.deleted.overlaps(block.ids.first().into())) {
            if let Some((key, making)) = parse_making(block) {
                let title = titles.entry(key).or_default();
                title.making_entries.push(making.entry);
                title.making = title.making.into_iter().chain([making]).min();
            }
            let Some((map, key, given_unix_s, text)) = parse_entry(block) else { continue };
            let title = titles.entry(key).or_default();
            if map == TRASH {
                title.trash_entries.push(block.ids.first());
                title.trashed_unix_s = title.trashed_unix_s.max(Some(given_unix_s));
                continue;
            }
            title.entries.push(block.ids.first());
            if given_unix_s >= title.given_unix_s {
                (title.text, title.given_unix_s) = (text.into(), given_unix_s);
            }
        }
        titles
    }
}

/// The Yjs client under which a device writes to an index.
#[derive(Default)]
pub struct TitleWriter(Option<Id>);

impl TitleWriter {
    /// Changes `title`, and returns the update that does the same to the index.
    pub fn write(
        &mut self,
        index: &BoardState,
        new_client: u32,
        (key, title): (BoardKey, &mut Title),
        text: &str,
        unix_s: u64,
    ) -> Vec<u8> {
        (title.text, title.given_unix_s) = (text.into(), unix_s);
        let id = self.next_id(index, new_client);
        replacing(TITLES, &mut title.entries, id, TEXT, format!("{key} {unix_s} {text}").as_bytes())
    }

    /// The same for putting the board in the trash.
    pub fn trash(
        &mut self,
        index: &BoardState,
        new_client: u32,
        (key, title): (BoardKey, &mut Title),
        unix_s: u64,
    ) -> Vec<u8> {
        let unix_s = *title.trashed_unix_s.get_or_insert(unix_s);
        let id = self.next_id(index, new_client);
        replacing(TRASH, &mut title.trash_entries, id, TEXT, format!("{key} {unix_s} ").as_bytes())
    }

    /// The same for a new board's first title, with its maker.
    pub fn make(
        &mut self,
        index: &BoardState,
        new_client: u32,
        (key, title): (BoardKey, &mut Title),
        text: &str,
        (unix_s, user): (u64, UserId),
    ) -> Vec<u8> {
        let titling = self.write(index, new_client, (key, title), text, unix_s);
        let entry = self.0.expect("it has just written");
        (self.0, title.making) =
            (Some(Id { clock: entry.clock + 1, ..entry }), Some(Making { unix_s, entry, user }));
        let making = replacing(MADE, &mut title.making_entries, entry, BYTES, &encode(&(key, unix_s, user)));
        super::merge_updates([&titling[..], &making]).expect("they were written here")
    }

    fn next_id(&mut self, index: &BoardState, new_client: u32) -> Id {
        // An index that has been rebuilt may have shed the client's earlier entries.
        let next = self.0.filter(|next| index.clock_of(next.client) == next.clock);
        let id = next.unwrap_or(Id { client: new_client.into(), clock: 0 });
        self.0 = Some(Id { clock: id.clock + 1, ..id });
        id
    }
}

/// The update that puts one entry in the place of `entries`.
fn replacing(map: &str, entries: &mut Vec<Id>, id: Id, tag: u8, content: &[u8]) -> Vec<u8> {
    let (name, mut value) = (format!("{:x}.{:x}", id.client, id.clock), Writer(vec![tag]));
    value.count(content.len());
    value.0.extend(content);
    let block = Block {
        ids: id.into(),
        anchor: Anchor::Inside { parent: Parent::Root(map), key: Some(&name) },
        content: Content::List { kind: kind::VALUES, bytes: &value.0 },
    };
    let deleted = std::mem::replace(entries, vec![id]).into_iter().map(Ids::from).collect();
    Union { blocks: vec![block], deleted, ..Union::default() }.encode()
}

fn deleting(entries: Vec<Id>) -> Option<Vec<u8>> {
    let deleted = || entries.iter().copied().map(Ids::from).collect();
    (!entries.is_empty()).then(|| Union { deleted: deleted(), ..Union::default() }.encode())
}

fn parse_making(block: &Block) -> Option<(BoardKey, Making)> {
    let (
        Anchor::Inside { parent: Parent::Root(MADE), key: Some(_) },
        Content::List { kind: kind::VALUES, bytes: [BYTES, _length, content @ ..] },
    ) = (block.anchor, block.content)
    else {
        return None;
    };
    let (key, unix_s, user) = decode(content).ok()?;
    Some((key, Making { unix_s, entry: block.ids.first(), user }))
}

/// Begins with the map that it is in.
fn parse_entry<'a>(block: &Block<'a>) -> Option<(&'a str, BoardKey, u64, &'a str)> {
    let (
        Anchor::Inside { parent: Parent::Root(map @ (TITLES | TRASH)), key: Some(_) },
        Content::List { kind: kind::VALUES, bytes: [TEXT, text @ ..] },
    ) = (block.anchor, block.content)
    else {
        return None;
    };
    let mut fields = Reader::new(text).text().ok()?.splitn(3, ' ');
    let entry = (map, fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?);
    (entry.3.len() <= tessellate_group::MAX_TITLE_BYTES).then_some(entry)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: BoardKey = BoardKey([3; 16]);

    fn index(updates: &[&Vec<u8>]) -> BoardState {
        let mut state = BoardState::default();
        updates.iter().for_each(|update| state.add(update.to_vec().into()).unwrap());
        state
    }

    fn rename(client: u32, seen: &[&Vec<u8>], text: &str, unix_s: u64) -> Vec<u8> {
        let index = index(seen);
        let mut title = index.titles().remove(&KEY).unwrap_or_default();
        TitleWriter::default().write(&index, client, (KEY, &mut title), text, unix_s)
    }

    #[test]
    fn a_renaming_beats_what_it_has_seen_whatever_the_clocks_and_leaves_no_trace_of_it() {
        let first = rename(9, &[], "secret plan", u64::MAX);
        let (early, late) = (rename(8, &[&first], "early one", 5), rename(1, &[&first], "late one", 6));
        let folded = index(&[&late, &first, &early]).encode();
        assert_eq!(index(&[&folded]).titles()[&KEY].text, "late one");
        let last = rename(2, &[&folded], " last ", 0);
        let folded = index(&[&folded, &last]).encode();
        assert_eq!(index(&[&folded]).titles()[&KEY].text, " last ");
        assert!(["secret", "one"].iter().all(|word| !String::from_utf8_lossy(&folded).contains(word)));
    }
}
