//! Five relays' keys, and signed statements about one group.

use tessellate_wire::crypto::Seed;
use tessellate_wire::epoch::{
    Accept, Assent, Assented, Ballot, Choice, PastVote, Promise, Promised, Proposal, Reached, RoundMark,
};
use tessellate_wire::federation::Operator;
use tessellate_wire::{
    DeviceId, Federation, GroupId, Hash, RelayId, RelaySet, RelaySigner, SecretKey, StreamId,
};

pub const GROUP: GroupId = GroupId([7; 32]);
pub const SLOT: u64 = 1;

pub struct Cast {
    pub federation: Federation,
    pub relays: [RelaySigner; 5],
    /// In the order of their ballots within a round. The last is not a member.
    pub devices: [SecretKey; 4],
}

pub const STRANGER: usize = 3;

impl Cast {
    pub fn new() -> Cast {
        let key = |seed: usize| SecretKey::from(Seed([seed as u8; 32]));
        let relays = RelayId::ALL.map(|relay| RelaySigner { relay, key: 0, secret: key(relay.index()) });
        let operator = |signer: &RelaySigner| Operator {
            name: String::new(),
            keys: vec![signer.secret.public()],
            map_version: 0,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
            nodes: Default::default(),
        };
        let federation = Federation {
            features: Default::default(),
            generation: 0,
            admission_key: key(9).public(),
            token_keys: None,
            relays: relays.each_ref().map(operator),
        };
        let mut devices = [10, 11, 12, 13].map(key);
        devices.sort_by_key(SecretKey::public);
        Cast { federation, relays, devices }
    }

    pub fn is_member(&self, device: &DeviceId) -> bool {
        self.devices[..STRANGER].iter().any(|key| key.public() == device.key())
    }

    pub fn ballot(&self, device: usize) -> Ballot {
        Ballot { round: 1, device: DeviceId(self.devices[device].public().0), stream: StreamId([0; 8]) }
    }

    pub fn proposal(&self, device: usize, value: u8) -> Proposal {
        let choice =
            Choice { group: GROUP, slot: SLOT, ballot: self.ballot(device), value: Hash([value; 32]) };
        Proposal { choice, signature: self.devices[device].sign(&choice) }
    }

    pub fn assent(&self, seat: usize, choice: Choice, silent: RelaySet) -> Assent {
        self.relays[seat].sign(Assented { choice, silent })
    }

    /// With the assents of the first four relays.
    pub fn vote(&self, device: usize, value: u8) -> PastVote {
        let (proposal, silent) = (self.proposal(device, value), RelaySet::default());
        PastVote::new(
            &proposal,
            (0..4).map(|seat| self.assent(seat, proposal.choice, silent).restated(silent)).collect(),
        )
    }

    /// As releases before 0.5 stored one, or as a liar would invent it.
    pub fn bare_vote(&self, device: usize, value: u8) -> PastVote {
        PastVote::new(&self.proposal(device, value), Vec::new())
    }

    /// It names every relay as silent, so that three are enough.
    pub fn promise(&self, seat: usize, ballot: Ballot, voted: Vec<PastVote>) -> Promise {
        self.promise_naming(RelayId::ALL.into_iter().collect(), seat, ballot, voted)
    }

    pub fn promise_naming(
        &self,
        silent: RelaySet,
        seat: usize,
        ballot: Ballot,
        voted: Vec<PastVote>,
    ) -> Promise {
        self.relays[seat].sign(Promised {
            group: GROUP,
            ballot,
            slot: SLOT,
            voted,
            silent,
            incarnations: Default::default(),
        })
    }

    pub fn mark(&self, seat: usize, round: u64) -> RoundMark {
        self.relays[seat].sign(Reached { group: GROUP, round })
    }
}

pub fn accept(proposal: Proposal, promises: Vec<Promise>) -> Accept {
    Accept { proposal, backing: Vec::new(), promises }
}
