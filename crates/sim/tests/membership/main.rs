//! Membership on the whole system: real relays and devices, in virtual time.

mod ageing;
mod bursts;
mod chapters;
mod churn;
mod conflicts;
mod copies;
mod crafted;
mod crashes;
mod cuts;
mod dates;
mod devices;
mod disputes;
mod faulty;
mod former_groups;
mod founding;
mod invites;
mod joining;
mod link_codes;
mod lookups;
mod recovery_keys;
mod revoking;
mod revoking_limits;
mod seats;
mod stale;
mod support;
mod trimming;
