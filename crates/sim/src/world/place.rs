//! Names for the simulated machines.

use std::fmt;

use tessellate_wire::{NodeId, RelayId};

/// A simulated device. A copy of one has the same keys and another `Dev`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Dev(pub(super) usize);

/// What a fault applies to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    /// Every node of the relay.
    Relay(RelayId),
    Node(NodeId),
    Device(Dev),
}

impl Place {
    pub fn covers(self, other: impl Into<Place>) -> bool {
        let other = other.into();
        self == other
            || matches!((self, other), (Place::Relay(relay), Place::Node(node)) if node.relay == relay)
    }

    /// The relay that this is, or is a node of.
    pub fn relay(self) -> Option<RelayId> {
        match self {
            Place::Relay(relay) | Place::Node(NodeId { relay, .. }) => Some(relay),
            Place::Device(_) => None,
        }
    }
}

impl From<RelayId> for Place {
    fn from(relay: RelayId) -> Place {
        Place::Relay(relay)
    }
}

impl From<NodeId> for Place {
    fn from(node: NodeId) -> Place {
        Place::Node(node)
    }
}

impl From<Dev> for Place {
    fn from(device: Dev) -> Place {
        Place::Device(device)
    }
}

impl fmt::Debug for Dev {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "d{}", self.0)
    }
}

impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Relay(relay) => write!(f, "r{}", relay.index()),
            Place::Node(node) => write!(f, "r{}.{}", node.relay.index(), node.number),
            Place::Device(device) => device.fmt(f),
        }
    }
}
