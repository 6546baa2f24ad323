//! Membership rules and MLS state, computed alike by members and relays.
