//! A drag makes an edit in every frame. Its first leaves at once, and the rest share records.

use std::time::Duration;

use tessellate_wire::Time;

use super::queue::Queue;

/// An edit in the last of so many parts of the span ends the wait, since the next frame would come too late.
const SPAN_PARTS: u32 = 6;

impl Queue {
    /// Call it before an edit is queued. One that follows the last record within `span` waits that long for more.
    /// A caller that awaits each edit's saving is never held up.
    pub fn hold_gesture(&mut self, now: Time, span: Duration) {
        let follows = self.entries.back().is_some_and(|last| !last.has_receipts && now - last.sent_at < span);
        if follows && !self.has_unsent() {
            self.gesture_ends = now + span;
            self.paused_until = self.paused_until.max(self.gesture_ends);
            self.has_backlog = true;
        } else if self.paused_until == self.gesture_ends && self.gesture_ends - now < span / SPAN_PARTS {
            self.paused_until = self.paused_until.min(now);
        }
    }
}
