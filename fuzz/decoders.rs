//! `FUZZ_TARGET=intent cargo fuzz run --sanitizer none decoders fuzz/corpus/intent`
//!
//! The corpus folder is created with the target's samples.
#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use tessellate_fuzz::{TARGETS, Target, target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let chosen = std::env::var("FUZZ_TARGET").ok().and_then(|name| target(&name));
    chosen.unwrap_or_else(|| panic!("set FUZZ_TARGET to one of {:?}", TARGETS.map(|target| target.name)))
});

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| {
    (TARGET.run)(input);
});

fn write_samples() {
    // libFuzzer's hook aborts on every panic, even one that the product catches. An uncaught one still aborts.
    drop(std::panic::take_hook());
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(TARGET.name);
    std::fs::create_dir_all(&corpus).expect("the corpus folder can be created");
    for (index, sample) in (TARGET.samples)().iter().enumerate() {
        std::fs::write(corpus.join(format!("sample-{index}")), sample).expect("the corpus can be written");
    }
}
