//! Leaving a relay that keeps refusing. It may be lying or wrongly set up, whatever reason it gives.

use std::time::Duration;

use tessellate_wire::{Refusal, Time};

use crate::Store;
use crate::context::Context;
use crate::link::Trouble;
use crate::timers::REFUSED_FOR;

/// How long refusals have put one request off, since it last succeeded.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct PutOff(Duration);

impl PutOff {
    /// Returns when to try again.
    pub fn add<S: Store>(&mut self, context: &mut Context<S>, refusal: &Refusal, failures: u32) -> Time {
        let retry_at = context.retry_time(Some(refusal), failures);
        self.0 += retry_at - context.now();
        if self.0 >= REFUSED_FOR {
            context.report(Trouble::Stuck);
        }
        retry_at
    }
}
