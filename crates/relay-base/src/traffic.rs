//! What a node has sent, by kind of message.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use strum::VariantNames;
use tessellate_wire::framing::variant_of;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub messages: u64,
    /// Of the messages alone, without what carries them.
    pub bytes: u64,
}

/// By the name of a kind.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows(pub BTreeMap<String, Flow>);

/// Counts encoded messages of type `M` without decoding them.
pub struct Meter<M>(Vec<Flow>, PhantomData<M>);

impl<M: VariantNames> Default for Meter<M> {
    fn default() -> Meter<M> {
        Meter(vec![Flow::default(); M::VARIANTS.len()], PhantomData)
    }
}

impl<M: VariantNames> Meter<M> {
    /// Messages that were encoded together count as one, of the first's kind.
    #[inline]
    pub fn count(&mut self, encoded: &[u8]) {
        self.count_as(variant_of(encoded), encoded)
    }

    /// For a message that stands for one of this variant.
    #[inline]
    pub fn count_as(&mut self, variant: Option<usize>, encoded: &[u8]) {
        if let Some(flow) = variant.and_then(|kind| self.0.get_mut(kind)) {
            flow.messages += 1;
            flow.bytes += encoded.len() as u64;
        }
    }

    pub fn flows(&self) -> Flows {
        let kinds = M::VARIANTS.iter().zip(&self.0).filter(|(_, flow)| flow.messages > 0);
        Flows(kinds.map(|(name, flow)| (name.to_string(), *flow)).collect())
    }
}

impl Flows {
    pub fn add(&mut self, more: &Flows) {
        for (kind, more) in &more.0 {
            let flow = self.0.entry(kind.clone()).or_default();
            (flow.messages, flow.bytes) = (flow.messages + more.messages, flow.bytes + more.bytes);
        }
    }

    pub fn since(&self, earlier: &Flows) -> Flows {
        let kinds = self.0.iter().map(|(kind, now)| {
            let then = earlier.0.get(kind).copied().unwrap_or_default();
            let messages = now.messages.saturating_sub(then.messages);
            (kind.clone(), Flow { messages, bytes: now.bytes.saturating_sub(then.bytes) })
        });
        Flows(kinds.filter(|(_, flow)| flow.messages > 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::device::ToDevice;
    use tessellate_wire::peer::PeerMessage;
    use tessellate_wire::{RelaySet, encode};

    use super::*;

    #[test]
    fn each_message_counts_for_its_own_kind() {
        let (mut to_devices, mut to_nodes) = (Meter::<ToDevice>::default(), Meter::<PeerMessage>::default());
        let (reachable, unlinked) =
            (encode(&ToDevice::Reachable(RelaySet::default())), encode(&PeerMessage::Unlinked { link: 1 }));
        (0..2).for_each(|_| to_devices.count(&reachable));
        to_nodes.count(&unlinked);
        let only = |kind: &str, messages, bytes: usize| {
            Flows([(kind.into(), Flow { messages, bytes: bytes as u64 })].into())
        };
        assert_eq!(to_devices.flows(), only("reachable", 2, 2 * reachable.len()));
        assert_eq!(to_nodes.flows(), only("unlinked", 1, unlinked.len()));
    }
}
