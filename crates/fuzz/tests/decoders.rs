//! Each target takes its samples, and survives mutations of them. `FUZZ_ROUNDS` multiplies the effort.

use rand::SeedableRng;
use tessellate_fuzz::{mutate, target};
use tessellate_wire::Rng;

macro_rules! survives {
    ($($test:ident: $inputs:expr),* $(,)?) => {
        $(#[test]
        fn $test() {
            feed(&stringify!($test).replace('_', "-"), $inputs);
        })*
    };
}

survives! {
    to_relay: 50_000,
    to_device: 50_000,
    peer: 50_000,
    record: 10_000,
    intent: 2_000,
    epoch_body: 2_000,
    epoch_welcome: 1_000,
    mail: 1_000,
    board_update: 20_000,
    federation_file: 5_000,
    pasted_text: 10_000,
    handshakes: 10_000,
    tls_records: 2_000,
}

/// Shows the input that was being run when a test fails.
struct Running(Vec<u8>);

impl Drop for Running {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("input: {}", hex::encode(&self.0));
        }
    }
}

fn feed(name: &str, inputs: usize) {
    let target = target(name).unwrap();
    let samples = (target.samples)();
    assert!(samples.iter().all(|sample| (target.run)(sample)), "a sample is refused");
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let rng = &mut Rng::seed_from_u64(0);
    let mutants = samples.iter().cycle().take(inputs * rounds).map(|sample| Running(mutate(sample, rng)));
    let taken = mutants.filter(|input| (target.run)(&input.0)).count();
    println!("{name}: {taken} of {} got past the decoder", inputs * rounds);
    assert!(0 < taken && taken < inputs * rounds);
}
