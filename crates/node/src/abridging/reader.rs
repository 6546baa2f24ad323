//! Writing out the names in one peer's frames.

use tessellate_wire::codec::Fields;
use tessellate_wire::prefetch::prefetch;

use super::{Edition, MAX_FRAME_BYTES, Mark, NAMES, Named, Word, named_at};

/// Of names that wait to be acknowledged. The writer never uses any further ones.
const MAX_UNTOLD: usize = 1024;

#[derive(Default)]
pub struct Reader {
    /// The one that began last comes first.
    editions: [Option<Names>; 2],
    /// Names of the frame that is being read, each with its place there.
    given: Vec<(usize, u16)>,
}

struct Names {
    edition: Edition,
    by_number: Vec<Option<Named>>,
    untold: Vec<u16>,
}

impl Names {
    /// Asked for together, those that the frame uses cost one wait for memory.
    fn prefetch(&self, mut body: Fields) {
        while let Some(Mark { number, .. }) = body.bytes().and_then(|_| body.value()) {
            self.by_number.get(usize::from(u16::from_le_bytes(number))).inspect(|named| prefetch(*named));
        }
    }
}

impl Reader {
    /// `None` if the frame is malformed, or uses a name that is not known here.
    pub fn read(&mut self, edition: Edition, mut body: Fields, frame: &mut Vec<u8>) -> Option<()> {
        let is_it = |names: &Names| names.edition == edition;
        if !self.editions.iter().flatten().any(is_it) {
            let fresh = Names { edition, by_number: Vec::new(), untold: Vec::new() };
            self.editions[1] = self.editions[0].replace(fresh);
        }
        let names = self.editions.iter_mut().flatten().find(|names| is_it(names))?;
        self.given.clear();
        names.prefetch(Fields(body.0));
        frame.extend_from_slice(body.bytes().filter(|bytes| bytes.len() <= MAX_FRAME_BYTES)?);
        while !body.0.is_empty() {
            let Mark { number, bytes } = body.value()?;
            let number = Some(u16::from_le_bytes(number)).filter(|number| usize::from(*number) < NAMES)?;
            if bytes == 0 {
                self.given.push((frame.len(), number));
            } else {
                let named = names.by_number.get(usize::from(number))?.as_ref()?;
                frame.extend_from_slice(named.get(..bytes.into())?);
            }
            let fits = |bytes: &&[u8]| frame.len() + bytes.len() + self.given.len() <= 2 * MAX_FRAME_BYTES;
            frame.extend_from_slice(body.bytes().filter(fits)?);
        }
        for &(at, number) in &self.given {
            names.by_number.resize(names.by_number.len().max(usize::from(number) + 1), None);
            names.by_number[usize::from(number)] = Some(named_at(&frame[at..]));
            names.untold.extend((names.untold.len() < MAX_UNTOLD).then_some(number));
        }
        Some(())
    }

    pub fn take_word(&mut self) -> Option<Word> {
        let names = self.editions.iter_mut().flatten().find(|names| !names.untold.is_empty())?;
        Some(Word::Learned(names.edition, std::mem::take(&mut names.untold)))
    }
}
