//! Damaged input for every decoder that reads what someone else wrote.
//!
//! A [`Target`] takes any bytes and panics only if the product is wrong. This crate's tests feed each one
//! [mutations](mutate) of its samples, and `fuzz/` at the repository's root hands the same targets to libFuzzer.

mod board;
mod example;
mod group;
mod messages;
mod mutation;
mod text;
mod tls;

pub use example::{Example, examples};
pub use messages::with_true_length;
pub use mutation::mutate;
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::peer::PeerMessage;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input got past the decoder.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 13] = [
    Target { name: "to-relay", samples: messages::samples::<ToRelay>, run: messages::round_trip::<ToRelay> },
    Target {
        name: "to-device",
        samples: messages::samples::<ToDevice>,
        run: messages::round_trip::<ToDevice>,
    },
    Target {
        name: "peer",
        samples: messages::samples::<PeerMessage>,
        run: messages::round_trip::<PeerMessage>,
    },
    Target { name: "record", samples: messages::records, run: messages::check_record },
    Target { name: "intent", samples: group::actions, run: group::commit_action },
    Target { name: "epoch-body", samples: group::bodies, run: group::follow_body },
    Target { name: "epoch-welcome", samples: group::welcomes, run: group::follow_welcome },
    Target { name: "mail", samples: group::mail, run: group::read_mail },
    Target { name: "board-update", samples: board::updates, run: board::apply },
    Target { name: "federation-file", samples: text::federation_files, run: text::parse_federation_file },
    Target { name: "pasted-text", samples: text::pasted, run: text::parse_pasted },
    Target { name: "handshakes", samples: tls::openings, run: tls::open },
    Target { name: "tls-records", samples: tls::scripts, run: tls::play },
];

pub fn target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
