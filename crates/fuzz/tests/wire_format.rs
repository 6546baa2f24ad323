//! Pins the exact bytes of every message. Once released, a message in `wire_format.txt` may only gain fields at its
//! end. `UPDATE_WIRE_FORMAT=1` rewrites the file, as long as every message in it can still be read.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_fuzz::examples;
use tessellate_group::{Action, EpochHeader, Mail};
use tessellate_wire::device::{ToDevice, ToRelay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Cut, Fence, Header, SnapshotNotice};
use tessellate_wire::{decode, encode};

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wire_format.txt");

#[test]
fn every_message_keeps_its_bytes() {
    let sections = [
        lines::<ToRelay>(),
        lines::<ToDevice>(),
        lines::<PeerMessage>(),
        lines::<Header>(),
        lines::<Fence>(),
        lines::<Cut>(),
        lines::<SnapshotNotice>(),
        lines::<Action>(),
        lines::<Mail>(),
        lines::<EpochHeader>(),
    ];
    let now = sections.concat();
    if std::env::var_os("UPDATE_WIRE_FORMAT").is_some() {
        std::fs::write(PINNED, now.join("\n") + "\n").unwrap();
    }
    let pinned = std::fs::read_to_string(PINNED).unwrap();
    let changed = now.iter().map(String::as_str).filter(|line| !pinned.lines().any(|pinned| pinned == *line));
    let changed: Vec<_> = changed.filter_map(|line| line.split(' ').next()).collect();
    assert!(
        changed.is_empty(),
        "the bytes of {changed:?} changed; if that is meant, set UPDATE_WIRE_FORMAT=1"
    );
    assert_eq!(now.len(), pinned.lines().count(), "a message is gone");
}

fn lines<T: Serialize + DeserializeOwned + Debug>() -> Vec<String> {
    let kind = std::any::type_name::<T>().rsplit("::").next().unwrap();
    assert_is_still_read::<T>(kind);
    let line = |example: tessellate_fuzz::Example<T>| {
        format!("{kind}/{} {}", example.name, hex::encode(encode(&example.value)))
    };
    let mut lines: Vec<String> = examples().into_iter().map(line).collect();
    assert!(!lines.is_empty(), "no example of {kind} could be made");
    lines.sort();
    lines
}

/// A further variant changes other examples too, so a change that breaks one would not stand out in a rewrite.
fn assert_is_still_read<T: DeserializeOwned + Debug>(kind: &str) {
    let (pinned, prefix) = (std::fs::read_to_string(PINNED).unwrap(), format!("{kind}/"));
    for (name, bytes) in pinned.lines().filter_map(|line| line.strip_prefix(&prefix)?.split_once(' ')) {
        let read = format!("{:?}", decode::<T>(&hex::decode(bytes).unwrap()));
        let mut variants = name.split('+').filter_map(|variant| variant.rsplit("::").next());
        assert!(
            read.starts_with("Ok") && variants.all(|variant| read.contains(variant)),
            "{kind}/{name} is now read as {read}; if no release has it, delete its line"
        );
    }
}
