//! Huge pages, which halve what a miss of the processor's cache costs in a virtual machine.
//!
//! Each keeps 2 MiB resident for any part in use, so the allocator turns them off for the process. A node that is at work
//! gets them where they add next to nothing: for its code, and for memory that is nearly all resident anyway. One that
//! stores records in bulk gets them everywhere.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Smaller mappings are stacks and the like, and not the allocator's.
const LEAST_MAPPING_BYTES: usize = 256 << 20;
/// Of a huge page's room.
const FULL_FROM_PERCENT: usize = 75;
/// A huge page is split when part of it is given back. Asking for one interrupts other processors, so that is rare.
const ROUNDS_UNTIL_AGAIN: u32 = 8;

#[derive(Default)]
pub struct Gatherer {
    /// Where memory is full, and for how many rounds it has been. What is soon given back is not worth a copy.
    full: BTreeMap<usize, u32>,
    rounds: u32,
}

/// For all memory, or none that is new.
pub fn set(is_wanted: bool) -> io::Result<()> {
    check_allowed()?;
    system::allow(is_wanted)?;
    // Giving back less would split a huge page. Zero is the allocator's default.
    let least_kib = if is_wanted { HUGE_PAGE_BYTES >> 10 } else { 0 };
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, least_kib as _);
    if is_wanted {
        for heap in std::fs::read_to_string("/proc/self/maps")?.lines().filter_map(heap_mapping) {
            system::prefer(&heap);
            system::collapse(&heap);
        }
    }
    Ok(())
}

impl Gatherer {
    pub fn gather(&mut self) -> io::Result<()> {
        check_allowed()?;
        let maps = std::fs::read_to_string("/proc/self/maps")?;
        let full = maps.lines().filter_map(heap_mapping).flat_map(|heap| full_pages(&heap));
        self.full = full.map(|start| (start, self.full.get(&start).map_or(0, |rounds| rounds + 1))).collect();
        self.rounds += 1;
        let is_due = |rounds: u32| rounds % ROUNDS_UNTIL_AGAIN == 1;
        let lasting = self.full.iter().filter(|(_, rounds)| is_due(**rounds));
        let lasting = lasting.map(|(start, _)| *start..start + HUGE_PAGE_BYTES);
        let code = maps.lines().filter_map(addresses).find(|it| it.contains(&(set as *const ()).addr()));
        let code = code.filter(|_| is_due(self.rounds));
        let was_allowed = system::allow(true)?;
        code.iter().for_each(system::prefer);
        code.into_iter().chain(lasting).for_each(|range| system::collapse(&range));
        system::allow(was_allowed).map(drop)
    }
}

/// An operator who has allowed them for good, or forbidden them, is left alone.
fn check_allowed() -> io::Result<()> {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?;
    let is_settled = std::env::var_os("MIMALLOC_ALLOW_THP").is_some() || setting.contains("[never]");
    if is_settled { Err(io::ErrorKind::Unsupported.into()) } else { Ok(()) }
}

/// The starts of the huge pages that would add little to what is resident.
fn full_pages(heap: &Range<usize>) -> Vec<usize> {
    let starts = heap.start.next_multiple_of(HUGE_PAGE_BYTES)..=heap.end - HUGE_PAGE_BYTES;
    let is_full =
        |start: &usize| system::resident_percent(&(*start..start + HUGE_PAGE_BYTES)) >= FULL_FROM_PERCENT;
    starts.step_by(HUGE_PAGE_BYTES).filter(is_full).collect()
}

/// Of a line of `/proc/self/maps`.
fn addresses(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split(' ').next()?.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

/// The same, if it is memory of the allocator's.
fn heap_mapping(line: &str) -> Option<Range<usize>> {
    let [_, "rw-p", _, _, "0", ref name @ ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    addresses(line).filter(|it| matches!(name, [] | ["[anon:mimalloc]"]) && it.len() >= LEAST_MAPPING_BYTES)
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code)]
mod system {
    use std::io;
    use std::ops::Range;
    use std::ptr::without_provenance_mut;

    /// Linux 6.1 has it. Older kernels give huge pages only for memory that is touched afresh.
    const MADV_COLLAPSE: i32 = 25;

    /// Returns whether they were.
    pub fn allow(are_allowed: bool) -> io::Result<bool> {
        let were_allowed = !rustix::thread::transparent_huge_pages_are_disabled()?;
        rustix::thread::disable_transparent_huge_pages(!are_allowed)?;
        Ok(were_allowed)
    }

    pub fn prefer(range: &Range<usize>) {
        // SAFETY: the advice changes neither what memory holds nor whether it is mapped, whatever the range.
        unsafe { libc::madvise(without_provenance_mut(range.start), range.len(), libc::MADV_HUGEPAGE) };
    }

    /// It fails for every part that is not in use, and for code on a file system that has only small pages.
    pub fn collapse(range: &Range<usize>) {
        // SAFETY: as above.
        unsafe { libc::madvise(without_provenance_mut(range.start), range.len(), MADV_COLLAPSE) };
    }

    pub fn resident_percent(range: &Range<usize>) -> usize {
        let mut pages = vec![0u8; range.len().div_ceil(rustix::param::page_size())];
        // SAFETY: the kernel writes at most one byte for each page of the range, and touches none of them.
        unsafe { libc::mincore(without_provenance_mut(range.start), range.len(), pages.as_mut_ptr()) };
        100 * pages.iter().filter(|page| **page & 1 == 1).count() / pages.len()
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::ops::Range;

    pub fn allow(_: bool) -> std::io::Result<bool> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn prefer(_: &Range<usize>) {}

    pub fn collapse(_: &Range<usize>) {}

    pub fn resident_percent(_: &Range<usize>) -> usize {
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_anonymous_memory_is_the_heap() {
        let found = [
            "20000000000-20040000000 rw-p 00000000 00:00 0 ",
            "20000000000-20040000000 rw-p 00000000 00:00 0      [anon:mimalloc]",
            "20000000000-20000200000 rw-p 00000000 00:00 0 ",
            "20000000000-20040000000 ---p 00000000 00:00 0 ",
            "20000000000-20040000000 rw-p 00000000 00:00 0      [stack]",
            "20000000000-20040000000 rw-p 00000000 fe:00 1234   /data/file",
        ]
        .map(heap_mapping);
        assert_eq!(found[..2], [const { Some(0x200_0000_0000..0x200_4000_0000) }; 2]);
        assert_eq!(found[2..], [const { None }; 4]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn memory_that_was_never_touched_is_not_full() {
        let mut memory = vec![0u8; 64 * HUGE_PAGE_BYTES];
        let first = memory.as_ptr().addr().next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES;
        let offset = first - memory.as_ptr().addr();
        std::hint::black_box(&mut memory)[offset..offset + 2 * HUGE_PAGE_BYTES].fill(1);
        std::hint::black_box(&memory);
        assert_eq!(full_pages(&(first..first + 8 * HUGE_PAGE_BYTES)), [first, first + HUGE_PAGE_BYTES]);
    }
}
