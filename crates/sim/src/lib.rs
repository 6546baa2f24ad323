//! Deterministic simulator of relays, devices, disks and links.
