//! Reads Yjs's version 1 encoding, and refuses what no Yjs document would write.
//!
//! The libraries trust their input. `yrs` sizes hash maps by counts that it has not checked, recurses without a
//! limit, and can loop for ever on blocks that overlap. The verdict here depends on the bytes alone, so it is
//! the same on every device, whichever library shows the board.

use tessellate_wire::codec::decode_first;

use super::block::{Anchor, Block, Content, HAS_KEY, HAS_LEFT, HAS_RIGHT, Parent, kind};
use super::catalogue::Catalogue;
use super::ids::{Id, Ids};
use super::json;

/// Follows the deletions of an update that makes a board keep history. Yjs and `yrs` stop reading before it.
pub(super) const HISTORY_MARK: &[u8] = b"history";
/// Comes next in an update that changes the board's versions.
pub(super) const CATALOGUE_MARK: &[u8] = b"versions";
pub(super) const TEXT_TYPE: u8 = 2;
pub(super) const XML_ELEMENT: u8 = 3;
pub(super) const XML_HOOK: u8 = 5;
pub(super) const XML_TEXT: u8 = 6;
/// In a snapshot with history, it leads the ids that were collected and have come back inside a deleted type.
pub(super) const COLLECTED_MARK: &[u8] = b"collected";

/// `yrs` subtracts clocks as signed 32-bit numbers.
pub(super) const MAX_CLOCK: u64 = i32::MAX as u64;
pub(super) const MAX_CLIENT: u64 = (1 << 53) - 1;
/// Yjs throws on a longer one.
const MAX_INTEGER_BYTES: usize = 8;

pub(super) type Checked<T = ()> = Result<T, &'static str>;

pub(super) enum Piece<'a> {
    Block(Block<'a>),
    Deletion(Ids),
    /// The board keeps history, but for these ids, which were deleted before it began to.
    /// Collected copies of the update's own blocks may follow, which no document reads.
    History(Vec<Ids>),
    Catalogue(Catalogue),
}

/// The start of an encoded value. The members of an array or object follow it.
pub(super) enum Token<'a> {
    Array(u32),
    Object(u32),
    Integer(i64),
    Float(f64),
    /// With its tag.
    Other(&'a [u8]),
}

pub(super) struct Reader<'a> {
    pub rest: &'a [u8],
    /// Of the most deeply nested value so far.
    pub depth: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { rest: bytes, depth: 0 }
    }

    pub fn update(&mut self, mut visit: impl FnMut(Piece<'a>)) -> Checked {
        self.content_of_update(&mut visit)?;
        if let Some(rest) = self.rest.strip_prefix(HISTORY_MARK) {
            let mut forgotten = Vec::new();
            self.rest = rest;
            self.id_set(|ids| forgotten.push(ids))?;
            visit(Piece::History(forgotten));
            if let Some(rest) = self.rest.strip_prefix(COLLECTED_MARK) {
                self.rest = rest;
                self.id_set(|ids| {
                    if ids.len() > 0 {
                        visit(Piece::Block(Block::collected(ids)))
                    }
                })?;
            }
        }
        if let Some(Ok((catalogue, rest))) = self.rest.strip_prefix(CATALOGUE_MARK).map(decode_first) {
            self.rest = rest;
            visit(Piece::Catalogue(catalogue));
        }
        Ok(())
    }

    /// All that Yjs reads of it.
    pub fn content_of_update(&mut self, mut visit: impl FnMut(Piece<'a>)) -> Checked {
        self.each_client(|reader| reader.blocks(&mut visit))?;
        self.id_set(|ids| visit(Piece::Deletion(ids)))
    }

    /// Tells how many bytes are left after each client's blocks.
    pub fn skip_clients(&mut self, mut visit: impl FnMut(usize)) -> Checked {
        self.each_client(|reader| reader.blocks(&mut |_| ()).inspect(|_| visit(reader.rest.len())))
    }

    pub fn state_vector(&mut self) -> Checked<Vec<Ids>> {
        let ends = (0..self.number()?).map(|_| self.id());
        ends.map(|end| end.map(|Id { client, clock }| Ids { client, start: 0, end: clock })).collect()
    }

    /// The bytes of the next `count` values.
    pub fn list(&mut self, kind: u8, count: u32) -> Checked<&'a [u8]> {
        self.spanned(|reader| {
            (0..count).try_for_each(|_| match kind {
                kind::VALUES => reader.value(),
                _ => {
                    reader.text().and_then(|text| if text == "undefined" { Ok(()) } else { check_json(text) })
                }
            })
        })
    }

    pub fn token(&mut self) -> Checked<Token<'a>> {
        let start = self.rest;
        match self.byte()? {
            116 => _ = self.bytes()?,
            117 => return self.number().map(Token::Array),
            118 => return self.number().map(Token::Object),
            119 => _ = self.text()?,
            120 | 121 | 126 | 127 => {}
            122 => return Ok(Token::Integer(i64::from_be_bytes(self.array()?))),
            123 => return Ok(Token::Float(f64::from_be_bytes(self.array()?))),
            124 => return Ok(Token::Float(f32::from_be_bytes(self.array()?).into())),
            125 => return self.integer().map(Token::Integer),
            _ => return Err("it holds an unknown kind of value"),
        }
        Ok(Token::Other(&start[..start.len() - self.rest.len()]))
    }

    pub fn text(&mut self) -> Checked<&'a str> {
        str::from_utf8(self.bytes()?).map_err(|_| "a text is not UTF-8")
    }

    fn each_client(&mut self, mut read: impl FnMut(&mut Self) -> Checked<u64>) -> Checked {
        let count = self.number()?;
        if count == 1 {
            return read(self).map(drop);
        }
        let mut clients = (0..count).map(|_| read(self)).collect::<Checked<Vec<u64>>>()?;
        clients.sort_unstable();
        require(clients.is_sorted_by(|one, next| one < next), "it lists a client twice")
    }

    fn blocks(&mut self, visit: &mut impl FnMut(Piece<'a>)) -> Checked<u64> {
        let (count, mut next) = (self.number()?, self.id()?);
        for _ in 0..count {
            let info = self.byte()?;
            let (anchor, (content, length)) = match info {
                kind::COLLECTED | kind::SKIPPED => {
                    (Anchor::Between { left: None, right: None }, (Content::Collected, self.number()?))
                }
                _ => (self.anchor(info)?, self.content(info & !(HAS_LEFT | HAS_RIGHT | HAS_KEY))?),
            };
            let block = Block { ids: ids_from(next, length)?, anchor, content };
            require(length > 0, "a block is empty")?;
            let is_earlier = |id: Id| id.client != next.client || id.clock < next.clock;
            require(block.references().all(is_earlier), "an item builds on itself or a later one")?;
            next.clock = block.ids.end;
            if info != kind::SKIPPED {
                visit(Piece::Block(block));
            }
        }
        Ok(next.client)
    }

    fn id_set(&mut self, mut visit: impl FnMut(Ids)) -> Checked {
        self.each_client(|reader| {
            let client = reader.number_up_to(MAX_CLIENT)?;
            for _ in 0..reader.number()? {
                visit(ids_from(Id { client, clock: reader.number()? }, reader.number()?)?);
            }
            Ok(client)
        })
    }

    fn anchor(&mut self, info: u8) -> Checked<Anchor<'a>> {
        let mut neighbour = |side: u8| (info & side != 0).then(|| self.id()).transpose();
        let (left, right) = (neighbour(HAS_LEFT)?, neighbour(HAS_RIGHT)?);
        if left.or(right).is_some() {
            return Ok(Anchor::Between { left, right });
        }
        let parent = if self.number()? == 1 { Parent::Root(self.text()?) } else { Parent::Type(self.id()?) };
        Ok(Anchor::Inside { parent, key: (info & HAS_KEY != 0).then(|| self.text()).transpose()? })
    }

    /// With how many ids it takes.
    fn content(&mut self, kind: u8) -> Checked<(Content<'a>, u32)> {
        Ok(match kind {
            kind::DELETED => (Content::Deleted, self.number()?),
            kind::TEXT => {
                let text = self.text()?;
                let units = if text.is_ascii() { text.len() } else { text.encode_utf16().count() };
                (Content::Text { text, halves: [false; 2] }, units as u32)
            }
            kind::VALUES | kind::JSON_VALUES => {
                let count = self.number()?;
                (Content::List { kind, bytes: self.list(kind, count)? }, count)
            }
            _ => (Content::Single { kind, bytes: self.spanned(|reader| reader.single(kind))? }, 1),
        })
    }

    fn single(&mut self, kind: u8) -> Checked {
        match kind {
            kind::BINARY => self.bytes().map(drop),
            kind::EMBED => check_json(self.text()?),
            kind::FORMAT => self.text().and_then(|_| check_json(self.text()?)),
            kind::TYPE => match self.byte()? {
                XML_ELEMENT | XML_HOOK => self.text().map(drop),
                0..=6 => Ok(()),
                _ => Err("it holds an unknown type"),
            },
            kind::SUBDOCUMENT => {
                self.text()?;
                let options = Reader::new(self.rest).token()?;
                require(matches!(options, Token::Object(_)), "a subdocument has no options")?;
                self.value()
            }
            _ => Err("it holds an unknown kind of content"),
        }
    }

    /// Does not recurse, so that an edit which is refused for its depth can still be exported.
    fn value(&mut self) -> Checked {
        let (mut left, mut has_keys, mut outer) = (1, false, Vec::new());
        loop {
            while left == 0 {
                let Some(resumed) = outer.pop() else { return Ok(()) };
                (left, has_keys) = resumed;
            }
            left -= 1;
            if has_keys {
                self.text()?;
            }
            let token = self.token()?;
            if let Token::Array(count) | Token::Object(count) = token {
                outer.push((left, has_keys));
                (left, has_keys) = (count, matches!(token, Token::Object(_)));
                self.depth = self.depth.max(outer.len());
            }
        }
    }

    fn spanned(&mut self, read: impl FnOnce(&mut Self) -> Checked) -> Checked<&'a [u8]> {
        let start = self.rest;
        read(self).map(|()| &start[..start.len() - self.rest.len()])
    }

    fn id(&mut self) -> Checked<Id> {
        Ok(Id { client: self.number_up_to(MAX_CLIENT)?, clock: self.number_up_to(MAX_CLOCK)? as u32 })
    }

    fn number(&mut self) -> Checked<u32> {
        self.number_up_to(u32::MAX.into()).map(|number| number as u32)
    }

    fn number_up_to(&mut self, most: u64) -> Checked<u64> {
        Some(base_128(self.digits()?)).filter(|number| *number <= most).ok_or("a number is too large")
    }

    /// Its first byte has a sign and six bits.
    fn integer(&mut self) -> Checked<i64> {
        let digits = self.digits()?;
        let size = (base_128(&digits[1..]) << 6 | u64::from(digits[0] & 0x3f)) as i64;
        Ok(if digits[0] & 0x40 == 0 { size } else { -size })
    }

    /// Of a number of variable length.
    fn digits(&mut self) -> Checked<&'a [u8]> {
        let last = self.rest.iter().take(MAX_INTEGER_BYTES).position(|digit| *digit < 0x80);
        self.take(last.ok_or("a number has no end")? + 1)
    }

    fn bytes(&mut self) -> Checked<&'a [u8]> {
        let length = self.number()?;
        self.take(length as usize)
    }

    #[inline(always)]
    fn byte(&mut self) -> Checked<u8> {
        Ok(self.take(1)?[0])
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Checked<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("it has that length"))
    }

    /// Inlined by force, as are its callers here, since the npm package is otherwise optimised for size.
    #[inline(always)]
    fn take(&mut self, length: usize) -> Checked<&'a [u8]> {
        let Some((taken, rest)) = self.rest.split_at_checked(length) else { return Err("it is cut short") };
        self.rest = rest;
        Ok(taken)
    }
}

fn base_128(digits: &[u8]) -> u64 {
    digits.iter().rev().fold(0, |number, digit| number << 7 | u64::from(digit & 0x7f))
}

fn ids_from(Id { client, clock }: Id, length: u32) -> Checked<Ids> {
    require(u64::from(clock) + u64::from(length) <= MAX_CLOCK, "a clock is too large")?;
    Ok(Ids { client, start: clock, end: clock + length })
}

fn check_json(text: &str) -> Checked {
    require(json::parse(text).is_some(), "an attribute or embed is not JSON")
}

fn require(is_met: bool, otherwise: &'static str) -> Checked {
    if is_met { Ok(()) } else { Err(otherwise) }
}
