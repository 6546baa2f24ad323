//! The acceptor's rules, each by name, with real MLS and real signatures.

mod assenting;
mod committing;
mod device;
mod recovering;
mod relay;
mod retired_keys;
mod serving;
mod world;
