//! Writes a union as one update. Blocks are joined wherever they can be, so how it came in leaves no trace.

use super::block::{Anchor, Block, Content, HAS_KEY, HAS_LEFT, HAS_RIGHT, Parent, kind};
use super::ids::{Id, IdSet, Ids};
use super::reader::{CATALOGUE_MARK, COLLECTED_MARK, HISTORY_MARK};
use super::union::Union;

/// What Yjs and `yrs` make of half a surrogate pair.
const HALF: &str = "\u{fffd}";

#[derive(Default)]
pub(super) struct Writer(pub Vec<u8>);

impl Union<'_> {
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with(|writer, block| match block.content {
            Content::List { bytes, .. } | Content::Single { bytes, .. } => writer.0.extend(bytes),
            _ => {}
        })
    }

    /// `write_values` writes the content of a block that is neither text nor deleted.
    pub fn encode_with(&self, write_values: impl Fn(&mut Writer, &Block)) -> Vec<u8> {
        let mut writer = Writer::default();
        let clients: Vec<_> = self.blocks.chunk_by(|one, next| one.ids.client == next.ids.client).collect();
        writer.count(clients.len());
        // Documents merge quickest with the highest client first.
        for blocks in clients.into_iter().rev() {
            let runs: Vec<_> = blocks.chunk_by(|one, next| self.may_join(one, next)).collect();
            let gaps = blocks.windows(2).filter(|pair| pair[0].ids.end < pair[1].ids.start);
            writer.count(runs.len() + gaps.count());
            writer.id(blocks[0].ids.first());
            let mut clock = blocks[0].ids.start;
            for run in runs {
                if clock < run[0].ids.start {
                    writer.0.push(kind::SKIPPED);
                    writer.number(run[0].ids.start - clock);
                }
                clock = run[run.len() - 1].ids.end;
                writer.anchor(&run[0]);
                writer.text_or_length(run, clock - run[0].ids.start);
                run.iter().for_each(|block| write_values(&mut writer, block));
            }
        }
        writer.id_set(&self.deleted);
        if let Some(forgotten) = &self.forgotten {
            writer.0.extend(HISTORY_MARK);
            writer.id_set(forgotten);
            if !self.collected.is_empty() {
                writer.0.extend(COLLECTED_MARK);
                writer.id_set(&self.collected);
            }
        }
        if !self.catalogue.is_empty() {
            writer.0.extend(CATALOGUE_MARK);
            writer.0.extend(tessellate_wire::encode(&self.catalogue));
        }
        writer.0
    }

    /// As in a document, a key's last value stays apart from those that it replaced.
    fn may_join(&self, one: &Block, next: &Block) -> bool {
        let is_deleted = |id: Id| self.deleted.overlaps(id.into());
        next.continues(one)
            && (!matches!(one.content, Content::List { .. })
                || is_deleted(one.ids.last()) == is_deleted(next.ids.first()))
    }
}

impl Writer {
    pub fn number(&mut self, number: impl Into<u64>) {
        let mut number = number.into();
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    pub fn count(&mut self, count: usize) {
        self.number(count as u64);
    }

    pub fn text(&mut self, text: &str) {
        self.count(text.len());
        self.0.extend(text.as_bytes());
    }

    pub fn id(&mut self, id: Id) {
        self.number(id.client);
        self.number(id.clock);
    }

    fn anchor(&mut self, block: &Block) {
        let flag = |flag: u8, is_set: bool| if is_set { flag } else { 0 };
        match block.anchor {
            Anchor::Between { left, right } => {
                self.0.push(block.kind() | flag(HAS_LEFT, left.is_some()) | flag(HAS_RIGHT, right.is_some()));
                block.references().for_each(|id| self.id(id));
            }
            Anchor::Inside { parent, key } => {
                self.0.push(block.kind() | flag(HAS_KEY, key.is_some()));
                self.0.push(matches!(parent, Parent::Root(_)).into());
                match parent {
                    Parent::Root(name) => self.text(name),
                    Parent::Type(id) => self.id(id),
                }
                key.into_iter().for_each(|key| self.text(key));
            }
        }
    }

    fn text_or_length(&mut self, run: &[Block], length: u32) {
        match run[0].content {
            Content::Single { .. } => {}
            Content::Text { .. } => {
                let half = |is_there: bool| if is_there { HALF } else { "" };
                let parts = run.iter().flat_map(|block| match block.content {
                    Content::Text { text, halves } => [half(halves[0]), text, half(halves[1])],
                    _ => unreachable!("a run has one kind"),
                });
                self.count(parts.clone().map(str::len).sum());
                parts.for_each(|part| self.0.extend(part.as_bytes()));
            }
            _ => self.number(length),
        }
    }

    fn id_set(&mut self, set: &IdSet) {
        let runs: Vec<Ids> = set.runs().collect();
        let clients: Vec<_> = runs.chunk_by(|one, next| one.client == next.client).collect();
        self.count(clients.len());
        for runs in clients.into_iter().rev() {
            self.number(runs[0].client);
            self.count(runs.len());
            for run in runs {
                self.number(run.start);
                self.number(run.len());
            }
        }
    }
}
