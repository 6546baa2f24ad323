//! Checking that each append continues its log, before the append can reach the write-ahead log.

use smallvec::SmallVec;
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{Map, Topic};

use super::tail::Change;

/// Where the logs end that one tail has appended to.
#[derive(Default)]
pub struct LogEnds(Map<Topic, SmallVec<[(LogId, Head); 1]>>);

impl LogEnds {
    /// Follows the change, unless the tail could not be read with it.
    #[must_use]
    pub fn admit(&mut self, change: &Change) -> bool {
        match *change {
            Change::Append { after, head, .. } if head != after && head.position <= after.position => {
                return false;
            }
            Change::Append { topic, log, after, head, .. } => {
                let ends = self.0.entry(topic).or_default();
                match ends.iter_mut().find(|(id, _)| *id == log) {
                    Some((_, end)) if *end != after => return false,
                    Some((_, end)) => *end = head,
                    None => ends.push((log, head)),
                }
            }
            Change::Trim(topic, log, base) => {
                let ends = self.0.get_mut(&topic).into_iter().flatten();
                ends.filter(|(id, end)| *id == log && end.position < base.position)
                    .for_each(|(_, end)| *end = base);
            }
            Change::Remove(topic) => _ = self.0.remove(&topic),
            Change::Put(..) | Change::Delete(_) => {}
        }
        true
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<(Topic, SmallVec<[(LogId, Head); 1]>)>()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
