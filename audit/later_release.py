"""Turns a copy of the source into a later release, with further messages, fields, a feature and a payload.

Its devices and nodes send the messages and fields without asking what the other end knows.
"""

import re
import sys
from pathlib import Path

LAST_VARIANT = r"(?=\n    /// Of a later release)"
FIELD = "\n    #[serde(default)]\n    pub further: u64,"
SEND_FURTHER = "self.send_message(&ToRelay::Request(Request::Further { topic }));"
FEATURE = 'Feature { number: 61, name: "further", scope: Scope::Relays },'
IS_ON = "core.context.config.federation.features.contains(tessellate_wire::Features::one(61))"
SEAL_FURTHER = f"None if {IS_ON} => Payload::Further(update.clone()),"
MATCHES_OF_PAYLOADS = [
    ("opening", "fn open_inline", "update"),
    ("opening", "fn peek", "update"),
    ("opening", "fn open<", "update"),
    ("repeats", "fn look_into", "update"),
    ("waiting_blobs", "Payload::Blob", "_"),
]

# A file, a pattern, and what goes after its first match.
ADDITIONS = [
    ("wire/src/release.rs", r"pub const FEATURES: &\[Feature\] = &\[", FEATURE),
    # A request with each submission, which a gateway passes on to an owner.
    ("wire/src/device.rs", r"pub enum Request \{.*?(?=\n\})", "Further { topic: Topic },"),
    ("wire/src/device.rs", r"pub fn topic\(&self\).*?match self \{", "Request::Further { topic } => *topic,"),
    (
        "wire/src/device.rs",
        r"pub fn operation\(&self\).*?match self \{",
        "Request::Further { .. } => Operation::Presence,",
    ),
    (
        "link/src/lib.rs",
        r"pub fn send\(&mut self, request: Request.*?\{",
        f"if let Request::Submit {{ topic, .. }} = request {{ {SEND_FURTHER} }}",
    ),
    ("relay/src/owner/serving/requests.rs", r"fn handle_request\(.*?match request \{", "Request::Further { .. } => {}"),
    # A message before each pong to a device, and a field in that.
    ("wire/src/device.rs", rf"pub enum ToDevice \{{.*?{LAST_VARIANT}", "Further(u64),"),
    ("gateway/src/lib.rs", r"ToRelay::Ping\) => \{.*?\?;", "self.answer(cx, id, &ToDevice::Further(7));"),
    ("device/src/device/inbound.rs", r"\| ToDevice::Unknown\(_\)", "| ToDevice::Further(_)"),
    ("wire/src/device.rs", r"pub struct Pong \{.*?(?=\n\})", FIELD),
    ("gateway/src/outlook.rs", r"ToDevice::Pong\(Pong \{", "further: 300,"),
    # The same between peers.
    ("wire/src/peer.rs", rf"pub enum PeerMessage \{{.*?{LAST_VARIANT}", "Further(u64),"),
    (
        "relay/src/owner/mod.rs",
        r"PeerMessage::Ping \{[^}]*\} => \{",
        "self.shared.cx.send(from, Lane::Control, &PeerMessage::Further(7));",
    ),
    ("relay/src/owner/mod.rs", r"\| PeerMessage::Unknown\(_\)", "| PeerMessage::Further(_)"),
    ("wire/src/peer.rs", r"pub struct Pong \{.*?(?=\n\})", FIELD),
    ("relay/src/owner/mod.rs", r"let pong = Pong \{", "further: 300,"),
    # A payload, in which devices send all small updates once the feature is on.
    ("device/src/sealing.rs", r"enum Payload \{.*?(?=\n\})", "Further(Bytes),"),
    ("device/src/outbox/entry.rs", r"encode\(&match \*blob \{", SEAL_FURTHER),
    *(
        (f"device/src/board/replica/{name}.rs", rf"{place}.*?Payload::Update\(\w+\)", f"| Payload::Further({field})")
        for name, place, field in MATCHES_OF_PAYLOADS
    ),
]


def add(path: Path, pattern: str, addition: str) -> None:
    text = path.read_text()
    if not (found := re.search(pattern, text, re.DOTALL)):
        raise SystemExit(f"{path} no longer has {pattern}")
    path.write_text(text[: found.end()] + addition + text[found.end() :])


def main() -> None:
    tree = Path(sys.argv[1])
    manifest = tree / "Cargo.toml"
    manifest.write_text(re.sub(r'(?m)^version = ".*"', 'version = "99.0.0"', manifest.read_text(), count=1))
    for name, pattern, addition in ADDITIONS:
        add(tree / "crates" / name, pattern, addition)


if __name__ == "__main__":
    main()
