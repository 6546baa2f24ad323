//! A node for the lab's `--node-lab`. With HEAP=PREFIX it samples allocations, and writes them and the allocator's pages to
//! PREFIX.N once /tmp/dumpN exists. It needs tessellate-node, mimalloc and libc.
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_void;
use std::fmt::Write;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const SLOTS: usize = 1 << 18;
const DEPTH: usize = 15;
const EVERY: isize = 64 << 10;
static ON: AtomicBool = AtomicBool::new(false);
static KEYS: [AtomicUsize; SLOTS] = [const { AtomicUsize::new(0) }; SLOTS];
static mut STACKS: [[usize; DEPTH + 1]; SLOTS] = [[0; DEPTH + 1]; SLOTS];
thread_local! { static LEFT: Cell<isize> = const { Cell::new(0) }; }
struct Sampled;
#[global_allocator]
static A: Sampled = Sampled;
fn slot(p: *mut u8) -> usize { (p as usize).wrapping_mul(0x9e3779b97f4a7c15) >> 46 }
#[inline(never)]
fn born(p: *mut u8, size: usize) {
    LEFT.set(LEFT.get() - size as isize);
    if LEFT.get() > 0 { return; }
    LEFT.set(EVERY / 2 + (slot(p) as isize % EVERY));
    if KEYS[slot(p)].compare_exchange(0, p as usize, Relaxed, Relaxed).is_ok() {
        unsafe {
            let s = &mut *(&raw mut STACKS[slot(p)]);
            *s = [0; DEPTH + 1];
            s[0] = size;
            libc::backtrace(s[1..].as_mut_ptr().cast(), DEPTH as i32);
        }
    }
}
fn gone(p: *mut u8) { if KEYS[slot(p)].load(Relaxed) == p as usize { KEYS[slot(p)].store(0, Relaxed) } }
unsafe impl GlobalAlloc for Sampled {
    #[inline] unsafe fn alloc(&self, l: Layout) -> *mut u8 { let p = unsafe { mimalloc::MiMalloc.alloc(l) }; if ON.load(Relaxed) { born(p, l.size()) } p }
    #[inline] unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 { let p = unsafe { mimalloc::MiMalloc.alloc_zeroed(l) }; if ON.load(Relaxed) { born(p, l.size()) } p }
    #[inline] unsafe fn dealloc(&self, p: *mut u8, l: Layout) { if ON.load(Relaxed) { gone(p) } unsafe { mimalloc::MiMalloc.dealloc(p, l) } }
    #[inline] unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 {
        if ON.load(Relaxed) { gone(p) }
        let q = unsafe { mimalloc::MiMalloc.realloc(p, l, n) };
        if ON.load(Relaxed) { born(q, n) }
        q
    }
}
unsafe extern "C" fn area(_: *const mimalloc::sys::mi_heap_t, a: *const mimalloc::sys::mi_heap_area_t, _: *mut c_void, _: usize, arg: *mut c_void) -> bool {
    let (a, v) = unsafe { (&*a, &mut *(arg as *mut Vec<[usize; 4]>)) };
    if v.len() < v.capacity() { v.push([a.block_size, a.used, a.blocks as usize, a.reserved]) }
    true
}
fn dump(path: &str) {
    let mut out = String::new();
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let exe = std::env::current_exe().unwrap();
    let base = maps.lines().find(|l| l.ends_with(exe.to_str().unwrap())).unwrap().split('-').next().unwrap();
    writeln!(out, "base {base}").unwrap();
    for i in (0..SLOTS).filter(|i| KEYS[*i].load(Relaxed) != 0) {
        writeln!(out, "s {:?}", unsafe { STACKS[i] }).unwrap();
    }
    let mut areas: Vec<[usize; 4]> = Vec::with_capacity(100_000);
    std::fs::write(path, &out).unwrap();
    // The walk is not safe beside other threads, so a child does it on a copy.
    if unsafe { libc::fork() } != 0 { return; }
    unsafe { libc::alarm(5) };
    unsafe { mimalloc::sys::mi_heap_visit_blocks(mimalloc::sys::mi_heap_main(), false, Some(area), (&raw mut areas).cast()) };
    let mut classes = BTreeMap::<usize, [usize; 3]>::new();
    for [size, used, at, bytes] in areas {
        let mut pages = vec![0u8; bytes / 4096 + 2];
        unsafe { libc::mincore((at & !4095) as _, bytes, pages.as_mut_ptr()) };
        let c = classes.entry(size).or_default();
        *c = [c[0] + 1, c[1] + used * size, c[2] + 4096 * pages.iter().filter(|p| **p & 1 == 1).count()];
    }
    classes.iter().for_each(|(size, c)| writeln!(out, "c {size} {} {} {}", c[0], c[1], c[2]).unwrap());
    out += &std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    std::fs::write(path, out).unwrap();
    unsafe { libc::_exit(0) };
}
fn main() {
    let config = std::env::args().nth(2).unwrap();
    unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) };
    // AB=relay,relay:NAME=value;... sets variables for some nodes only.
    if std::env::var_os("AB_DONE").is_none() && let Ok(rules) = std::env::var("AB") {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        for (names, setting) in rules.split(';').filter_map(|rule| rule.split_once(':')) {
            let (name, value) = setting.split_once('=').unwrap();
            if names.split(',').any(|it| config.contains(it)) { again.env(name, value); }
        }
        panic!("{}", std::os::unix::process::CommandExt::exec(again.env("AB_DONE", "1").args(["node", &config])));
    }
    if let Ok(to) = std::env::var("HEAP") {
        unsafe { libc::backtrace([0usize; 2].as_mut_ptr().cast(), 2) };
        ON.store(true, Relaxed);
        std::thread::spawn(move || for n in 1.. {
            while !std::fs::exists(format!("/tmp/dump{n}")).unwrap() { std::thread::sleep(std::time::Duration::from_millis(300)); }
            dump(&format!("{to}.{n}"));
        });
    }
    tessellate_node::run(config.as_ref()).unwrap();
}
