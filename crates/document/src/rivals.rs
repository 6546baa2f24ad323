//! Noticing that a board's updates hold [rival copies](super::copies) of an id.

use super::copies::Findings;
use super::union::Union;

#[derive(Default)]
pub(super) struct Rivals {
    pub are_found: bool,
    /// The first update that repeats an id and has not been looked at.
    unreviewed: Option<usize>,
    /// The same of those that were looked at while the board lacked something that they build on.
    undecided: Option<usize>,
}

impl Rivals {
    pub fn note_repeat(&mut self, update: usize) {
        self.unreviewed.get_or_insert(update);
    }

    /// Returns whether there are new ones. It takes a pass over the board, but only if an id has been repeated.
    pub fn review<'a>(&mut self, updates: impl Iterator<Item = &'a [u8]>, is_whole: bool) -> bool {
        let Some(first) =
            self.undecided.take_if(|_| is_whole).into_iter().chain(self.unreviewed.take()).min()
        else {
            return false;
        };
        let (union, mut findings) = Union::gather(updates, usize::MAX).expect("they have been read before");
        if !is_whole && !std::mem::take(&mut findings.half_collected).is_empty() {
            self.undecided.get_or_insert(first);
        }
        let are_new = has_rivals_from(first, union, findings);
        self.are_found |= are_new;
        are_new
    }

    pub fn is_undecided(&self) -> bool {
        self.undecided.is_some()
    }

    pub fn are_ruled_out(&self) -> bool {
        !self.are_found && self.undecided.is_none()
    }

    /// Some or all of the updates have become one.
    pub fn handle_fold(&mut self) {
        (self.unreviewed, self.undecided) = (None, None);
    }
}

/// Whether any of the updates from `first` on has one.
pub(super) fn has_rivals_from(first: usize, union: Union, mut findings: Findings) -> bool {
    findings.half_collected.retain(|(_, last)| *last >= first);
    findings.last_rival >= Some(first)
        || !findings.half_collected.is_empty() && {
            let outside = union.outside_deleted_types();
            findings.half_collected.iter().any(|(ids, _)| outside.overlaps(*ids))
        }
}
