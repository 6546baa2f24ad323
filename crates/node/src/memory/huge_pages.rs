//! Huge pages, only while the node stores records in bulk.
//!
//! They spare a busy node many misses in the processor's page tables, which cost most in a virtual machine. But each
//! keeps 2 MiB resident for any part in use, so the allocator turns them off for the process, and they stay off in a node
//! that is never this busy.

use std::io;

/// Smaller mappings are stacks and the like, and not the allocator's.
const LEAST_MAPPING_BYTES: usize = 256 << 20;

/// An operator who has allowed them for good, or forbidden them, is left alone.
pub fn set(is_wanted: bool) -> io::Result<()> {
    if std::env::var_os("MIMALLOC_ALLOW_THP").is_some() { Ok(()) } else { system::use_huge_pages(is_wanted) }
}

/// The start and length of a line of `/proc/self/maps`, if it is memory of the allocator's.
fn heap_mapping(line: &str) -> Option<(usize, usize)> {
    let [range, "rw-p", _, _, "0", ref name @ ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let (start, end) = range.split_once('-')?;
    let (start, end) = (usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?);
    (matches!(name, [] | ["[anon:mimalloc]"]) && end - start >= LEAST_MAPPING_BYTES)
        .then_some((start, end - start))
}

#[cfg(target_os = "linux")]
mod system {
    use std::io;

    /// Linux 6.1 has it. Older kernels give huge pages only for memory that is touched afresh.
    const MADV_COLLAPSE: i32 = 25;
    const HUGE_PAGE_KIB: libc::c_long = 2048;

    #[expect(unsafe_code)]
    pub fn use_huge_pages(is_wanted: bool) -> io::Result<()> {
        if std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[never]") {
            return Err(io::ErrorKind::Unsupported.into());
        }
        rustix::thread::disable_transparent_huge_pages(!is_wanted)?;
        // Giving back less would split a huge page. Zero is the allocator's default.
        let least_kib = if is_wanted { HUGE_PAGE_KIB } else { 0 };
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, least_kib);
        if is_wanted {
            for (start, bytes) in
                std::fs::read_to_string("/proc/self/maps")?.lines().filter_map(super::heap_mapping)
            {
                for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
                    // SAFETY: neither advice changes what memory holds or whether it is mapped, whatever the range.
                    // The second reports a failure for every part that is not in use.
                    unsafe { libc::madvise(std::ptr::without_provenance_mut(start), bytes, advice) };
                }
            }
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn use_huge_pages(_: bool) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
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
        assert_eq!(found[..2], [Some((0x200_0000_0000, 1 << 30)); 2]);
        assert_eq!(found[2..], [None; 4]);
    }
}
