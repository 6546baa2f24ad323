//! What a device hears in passing that its user should know.

use tessellate_sdk::{Event, MembershipEvent};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{Refusal, RelaySet};

use crate::output::{self, printable};

#[derive(Default)]
pub struct Notices {
    /// The likeliest cause of a delay.
    pub latest_refusal: Option<Refusal>,
    /// Relays that will not have this device at all.
    closed_doors: RelaySet,
    /// Those of them whose operators have blocked the user, which says nothing of the others.
    blocks: RelaySet,
    /// Reasons why changes were refused, those of earlier commands included.
    refused_changes: Vec<String>,
}

impl Notices {
    /// Returns whether anything changed.
    pub fn note(&mut self, event: &Event) -> bool {
        match event.inner() {
            Event::Dismissed { node, refusal } => {
                if matches!(
                    refusal,
                    Refusal::Version { .. }
                        | Refusal::Outdated { .. }
                        | Refusal::BadCredential
                        | Refusal::NotAdmitted
                        | Refusal::UserBlocked
                ) {
                    self.closed_doors.insert(node.relay);
                }
                if *refusal == Refusal::UserBlocked {
                    self.blocks.insert(node.relay);
                }
                self.latest_refusal = Some(refusal.clone());
            }
            Event::Throttled { refusal, .. } => {
                let is_news = self.latest_refusal.replace(refusal.clone()).as_ref() != Some(refusal);
                if is_news
                    && matches!(refusal, Refusal::Quota(_) | Refusal::DiskFull | Refusal::Outdated { .. })
                {
                    output::note(format!("waiting: {}", printable(&refusal.to_string())));
                }
            }
            Event::Membership(MembershipEvent::Outcome { result: Err(refused), .. }) => {
                self.refused_changes.push(refused.0.clone());
            }
            // Here, and not in each command, since the change may be an earlier command's.
            Event::Membership(MembershipEvent::Outcome { result: Ok(committed), .. }) => {
                committed
                    .ended_invites
                    .iter()
                    .for_each(|invite| output::note(format!("note: invite link {invite} has ended")));
                return false;
            }
            _ => return false,
        }
        true
    }

    pub fn closed_doors(&self) -> usize {
        self.closed_doors.len()
    }

    /// It takes a majority, since one relay may be lying.
    pub fn reason_shut_out(&self) -> Option<&Refusal> {
        let closed = self.closed_doors.len();
        self.latest_refusal.as_ref().filter(|_| closed - self.blocks.len() >= MAJORITY || closed == RELAYS)
    }

    /// A command that exited with 3 is no longer there to report its refusal, so this one does.
    pub fn report_earlier_refusals(&self, own_error: Option<&anyhow::Error>) {
        let own_error = own_error.map(ToString::to_string).unwrap_or_default();
        for reason in self.refused_changes.iter().filter(|reason| !own_error.contains(*reason)) {
            output::note(format!("note: an earlier change was refused: {}", printable(reason)));
        }
    }
}
