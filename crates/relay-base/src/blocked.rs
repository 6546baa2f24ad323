//! Keeping a log from skipping a record of a stream, after a refusal.

use tessellate_wire::{Set, Topic};

/// The topics in which a session's submission was refused. Those already on their way behind it are
/// ignored, until the device starts again from the refused one.
#[derive(Default)]
pub struct Blocked(Set<Topic>);

impl Blocked {
    /// Returns how many topics are now blocked.
    pub fn block(&mut self, topic: Topic) -> usize {
        self.0.insert(topic);
        self.0.len()
    }

    /// Whether to ignore a submission.
    pub fn holds_back(&mut self, topic: &Topic, is_resend: bool) -> bool {
        if is_resend {
            self.0.remove(topic);
        }
        self.0.contains(topic)
    }
}
