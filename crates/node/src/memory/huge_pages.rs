//! Huge pages, which halve what a miss of the processor's cache costs in a virtual machine.
//!
//! Each keeps 2 MiB resident for any part in use, so the allocator turns them off for the process. A node gets them for
//! its code once it has work, and for its data only while it stores records in bulk. See `journal/the-lane.md`.

use std::io;
use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Smaller mappings are stacks and the like, and not the allocator's.
const LEAST_MAPPING_BYTES: usize = 256 << 20;
const OPERATORS_CHOICE: &str = "MIMALLOC_ALLOW_THP";

/// Whether data is to have them always or never. Always saves 3 to 5% of the processor's time and doubles the memory,
/// so it is for a node that is short only of the first. See `journal/what-does-not-follow-edits.md`.
pub fn operators_choice() -> Option<bool> {
    std::env::var_os(OPERATORS_CHOICE)
        .map(|_| mimalloc::option_is_enabled(mimalloc::sys::mi_option_allow_thp))
}

pub fn set_for_data(is_wanted: bool) -> io::Result<()> {
    system::allow(is_wanted)?;
    // Giving back less would split a huge page. Zero is the allocator's default.
    let least_kib = if is_wanted { HUGE_PAGE_BYTES >> 10 } else { 0 };
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, least_kib as _);
    if is_wanted {
        std::fs::read_to_string("/proc/self/maps")?
            .lines()
            .filter_map(heap_mapping)
            .for_each(system::collapse);
    }
    Ok(())
}

/// The pages are still the file's, which processes share. The program must be linked as `tessellate`'s `build.rs` says.
pub fn use_for_code() -> io::Result<()> {
    if operators_choice() == Some(false) {
        return Ok(());
    }
    let (maps, here) = (std::fs::read_to_string("/proc/self/maps")?, (use_for_code as *const ()).addr());
    let were_allowed = system::allow(true)?;
    maps.lines().filter_map(addresses).filter(|code| code.contains(&here)).for_each(system::collapse);
    system::allow(were_allowed).map(drop)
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
        if std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[never]") {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let were_allowed = !rustix::thread::transparent_huge_pages_are_disabled()?;
        rustix::thread::disable_transparent_huge_pages(!are_allowed)?;
        Ok(were_allowed)
    }

    /// It does nothing for parts that are not in use, or for code on a file system that has only small pages.
    pub fn collapse(range: Range<usize>) {
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: neither advice changes what memory holds or whether it is mapped, whatever the range.
            unsafe { libc::madvise(without_provenance_mut(range.start), range.len(), advice) };
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::ops::Range;

    pub fn allow(_: bool) -> std::io::Result<bool> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn collapse(_: Range<usize>) {}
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
}
