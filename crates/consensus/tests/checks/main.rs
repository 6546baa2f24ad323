//! The consensus rules, one by one and then in every interleaving.

mod cast;
mod model;
mod node;
mod proposer;
mod rules;
mod scenarios;
mod search;
