//! Reads which ids a Yjs update inserts and refers to, and refuses one that no Yjs document would write.
//!
//! The libraries trust their input. `yrs` sizes hash maps by counts that it has not checked, recurses without a
//! limit, and can loop for ever on blocks that overlap. The verdict here depends on the bytes alone, so it is
//! the same on every device, whichever library it runs.

use super::BadUpdate;

const MAX_DEPTH: usize = 512;
/// `yrs` subtracts clocks as signed 32-bit numbers.
const MAX_CLOCK: u64 = i32::MAX as u64;
const MAX_CLIENT: u64 = (1 << 53) - 1;

const HAS_LEFT: u8 = 0x80;
const HAS_RIGHT: u8 = 0x40;
const HAS_KEY: u8 = 0x20;
const COLLECTED: u8 = 0;
const SKIPPED: u8 = 10;
const ARRAY: u8 = 117;
const MAP: u8 = 118;

/// Consecutive ids of one Yjs client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ids {
    pub client: u64,
    pub start: u64,
    pub end: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    /// From the first to the last that the update has of one client.
    Inserts(Ids),
    /// A neighbour, a parent, or something that it deletes.
    RefersTo(Ids),
}

type Checked<T = ()> = Result<T, &'static str>;

struct Reader<'a, V> {
    rest: &'a [u8],
    visit: V,
}

impl Ids {
    pub fn overlaps(&self, other: &Ids) -> bool {
        self.client == other.client && self.start < other.end && other.start < self.end
    }
}

pub(crate) fn check(update: &[u8]) -> Result<(), BadUpdate> {
    outline(update, |_| {})
}

pub(crate) fn outline(update: &[u8], visit: impl FnMut(Part)) -> Result<(), BadUpdate> {
    let mut reader = Reader { rest: update, visit };
    let read = reader.each_client(Reader::blocks).and_then(|()| reader.each_client(Reader::deletions));
    read.map_err(|reason| BadUpdate(reason.into()))
}

impl<'a, V: FnMut(Part)> Reader<'a, V> {
    fn each_client(&mut self, read: fn(&mut Self) -> Checked<u64>) -> Checked {
        let mut clients = (0..self.number()?).map(|_| read(self)).collect::<Checked<Vec<u64>>>()?;
        clients.sort_unstable();
        require(clients.is_sorted_by(|one, next| one < next), "it lists a client twice")
    }

    fn blocks(&mut self) -> Checked<u64> {
        let (count, first) = (self.number()?, self.id()?);
        let mut ids = Ids { end: first.start, ..first };
        for _ in 0..count {
            ids.end += match self.byte()? {
                COLLECTED | SKIPPED => self.clock()?,
                info => self.item(info, ids.client, ids.end)?,
            };
            require(ids.end <= MAX_CLOCK, "a clock is too large")?;
        }
        (self.visit)(Part::Inserts(ids));
        Ok(ids.client)
    }

    fn deletions(&mut self) -> Checked<u64> {
        let client = self.client()?;
        for _ in 0..self.number()? {
            let start = self.clock()?;
            let end = start + self.clock()?;
            require(end <= MAX_CLOCK, "a clock is too large")?;
            (self.visit)(Part::RefersTo(Ids { client, start, end }));
        }
        Ok(client)
    }

    /// Returns how many ids the item takes.
    fn item(&mut self, info: u8, client: u64, clock: u64) -> Checked<u64> {
        let neighbours = (info & (HAS_LEFT | HAS_RIGHT)).count_ones();
        let is_in_root = neighbours == 0 && self.number()? == 1;
        for _ in 0..neighbours.max(u32::from(!is_in_root)) {
            let id = self.id()?;
            require(id.client != client || id.start < clock, "an item builds on itself or a later one")?;
            (self.visit)(Part::RefersTo(id));
        }
        for _ in 0..u8::from(is_in_root) + u8::from(neighbours == 0 && info & HAS_KEY != 0) {
            self.text()?;
        }
        self.content(info & !(HAS_LEFT | HAS_RIGHT | HAS_KEY))
    }

    /// Kind 2 and type 5 are left out. Nothing writes them any more, and the two libraries read them differently.
    fn content(&mut self, kind: u8) -> Checked<u64> {
        match kind {
            1 => return self.clock(),
            3 => _ = self.bytes()?,
            4 => return Ok(self.text()?.encode_utf16().count() as u64),
            5 => _ = self.text()?,
            6 => _ = (self.text()?, self.text()?),
            7 => match self.byte()? {
                0..=2 | 4 | 6 => {}
                3 => _ = self.text()?,
                _ => return Err("it holds an unknown type"),
            },
            8 => {
                let count = self.clock()?;
                return (0..count).try_for_each(|_| self.value(0)).map(|()| count);
            }
            9 => _ = (self.text()?, self.value(0)?),
            _ => return Err("it holds an unknown kind of content"),
        }
        Ok(1)
    }

    fn value(&mut self, depth: usize) -> Checked {
        match self.byte()? {
            116 => _ = self.bytes()?,
            tag @ (ARRAY | MAP) => {
                require(depth < MAX_DEPTH, "a value is nested too deep")?;
                for _ in 0..self.number()? {
                    if tag == MAP {
                        self.text()?;
                    }
                    self.value(depth + 1)?;
                }
            }
            119 => _ = self.text()?,
            120 | 121 | 126 | 127 => {}
            122 | 123 => _ = self.take(8)?,
            124 => _ = self.take(4)?,
            125 => _ = self.digits()?,
            _ => return Err("it holds an unknown kind of value"),
        }
        Ok(())
    }

    fn id(&mut self) -> Checked<Ids> {
        let (client, start) = (self.client()?, self.clock()?);
        Ok(Ids { client, start, end: start + 1 })
    }

    fn client(&mut self) -> Checked<u64> {
        self.number_up_to(MAX_CLIENT)
    }

    fn clock(&mut self) -> Checked<u64> {
        self.number_up_to(MAX_CLOCK)
    }

    fn number(&mut self) -> Checked<u64> {
        self.number_up_to(u32::MAX.into())
    }

    fn number_up_to(&mut self, most: u64) -> Checked<u64> {
        let digits = self.digits()?.iter().rev();
        let number = digits.fold(0, |number, digit| number << 7 | u128::from(digit & 0x7f));
        u64::try_from(number).ok().filter(|number| *number <= most).ok_or("a number is too large")
    }

    /// Of a number of variable length.
    fn digits(&mut self) -> Checked<&'a [u8]> {
        let last = self.rest.iter().take(10).position(|digit| *digit < 0x80).ok_or("a number has no end")?;
        self.take(last + 1)
    }

    fn text(&mut self) -> Checked<&'a str> {
        str::from_utf8(self.bytes()?).map_err(|_| "a text is not UTF-8")
    }

    fn bytes(&mut self) -> Checked<&'a [u8]> {
        let length = self.number()?;
        self.take(length as usize)
    }

    fn byte(&mut self) -> Checked<u8> {
        Ok(self.take(1)?[0])
    }

    fn take(&mut self, length: usize) -> Checked<&'a [u8]> {
        self.rest.split_off(..length).ok_or("it is cut short")
    }
}

fn require(is_met: bool, otherwise: &'static str) -> Checked {
    if is_met { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One writer's one item: a value in the root map "m", under the key "k".
    fn update_with(value: &[u8]) -> Vec<u8> {
        [&[1, 1, 7, 0, 0x28, 1, 1, b'm', 1, b'k', 1], value, &[0]].concat()
    }

    #[test]
    fn deep_values_are_refused_before_they_overflow_the_stack() {
        let nested = |depth| update_with(&[[ARRAY, 1].repeat(depth), vec![126]].concat());
        assert!(check(&nested(MAX_DEPTH)).is_ok());
        assert!(check(&nested(MAX_DEPTH + 1)).is_err());
        assert!(check(&nested(30_000)).is_err());
    }

    #[test]
    fn a_count_with_nothing_behind_it_is_refused() {
        assert!(check(&update_with(&[MAP, 1, 1, b'x', 126])).is_ok());
        assert!(check(&update_with(&[MAP, 255, 255, 255, 255, 1])).is_err());
        assert!(check(&update_with(&[MAP, 255, 255, 255, 255, 255, 255, 255, 1])).is_err());
        assert!(check(&[241, 255, 255, 255, 1, 255, 1, 255, 31, 3]).is_err());
    }

    #[test]
    fn neighbours_parents_and_deletions_are_what_an_update_refers_to() {
        let between = [0xc4, 1, 5, 2, 6, 3, b'a', 0xc3, 0xb6];
        let inside = [0x28, 0, 3, 7, 1, b'k', 1, 126];
        let update = [&[1, 2, 9, 10][..], &between, &inside, &[1, 4, 1, 20, 3]].concat();
        let mut parts = Vec::new();
        outline(&update, |part| parts.push(part)).unwrap();
        let ids = |client, start, end| Ids { client, start, end };
        let [left, right, parent, deleted] =
            [ids(1, 5, 6), ids(2, 6, 7), ids(3, 7, 8), ids(4, 20, 23)].map(Part::RefersTo);
        assert_eq!(parts, [left, right, parent, Part::Inserts(ids(9, 10, 13)), deleted]);
    }
}
