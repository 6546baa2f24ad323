//! Multi-Paxos over signed messages, with recovery for acceptors that forget.
//!
//! Devices drive a [`Proposer`], relays keep an [`Acceptor`] for each group, and anyone can check a
//! certificate. Values are opaque hashes here. Nothing does I/O or reads a clock.

mod acceptor;
mod assent;
mod certificate;
pub mod early;
mod offers;
mod phase1;
mod proposer;
mod quorum;
mod recovery;
mod verifier;

pub use acceptor::{Acceptor, Rejection};
pub use assent::Assents;
pub use certificate::{
    Tally, is_backdated, is_certified, is_fork, is_valid_certificate, rests_on_retired_keys,
};
pub use offers::Offers;
pub use phase1::{
    is_free_choice, is_genuine_vote, is_justified, is_signed_prepare, is_signed_proposal, is_unvouched,
    is_valid_claim,
};
pub use proposer::{Proposer, Step};
pub use recovery::Ledger;
pub use verifier::Verifier;
