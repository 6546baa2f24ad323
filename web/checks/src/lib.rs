//! For `tests/platforms.test.ts`. A check that fails traps.

#[path = "../../../crates/group/tests/vectors/checks.rs"]
mod checks;

macro_rules! export {
    ($($check:ident)*) => {$(
        #[unsafe(no_mangle)]
        pub extern "C" fn $check() {
            checks::$check();
        }
    )*};
}

export!(published_signatures zip_215_signatures encryption_keys padded_lengths earlier_epochs);
