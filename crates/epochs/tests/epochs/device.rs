//! A device that follows one group's epochs and commits when it is prompted.

use tessellate_consensus::{Proposer, Step, is_certified};
use tessellate_group::{EpochValue, Identity, Intent, Keyring, Member, Progress, Status};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::epoch::{Epoch, EpochReply, EpochRequest, Value};
use tessellate_wire::identity::Credential;
use tessellate_wire::{Clock, DeviceId, Federation, GroupId, NodeId, Rng, SecretKey, StreamId, Time};

pub struct Device {
    pub identity: Identity,
    pub keyring: Keyring,
    pub member: Option<Member>,
    pub node: Option<NodeId>,
    pub conduct: Conduct,
    pub heard: Vec<EpochReply>,
    proposer: Option<Proposer>,
    prompted: Vec<Intent>,
    offered: Option<(u64, Value)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// Takes the ballot whenever it can, and never proposes.
    Hogs,
    /// Commits only its own intents.
    Censors,
    /// Proposes values that break the rules.
    Spoils,
    /// Makes every commit a reset, keyed for nobody else.
    Resets,
}

impl Device {
    pub fn new(rng: &mut Rng) -> Device {
        let (user_key, key) = (SecretKey::generate(rng), SecretKey::generate(rng));
        let identity = Identity { credential: Credential::issue(&user_key, DeviceId(key.public().0)), key };
        Device {
            keyring: Keyring::new(&identity, rng),
            identity,
            member: None,
            node: None,
            conduct: Conduct::Honest,
            heard: Vec::new(),
            proposer: None,
            prompted: Vec::new(),
            offered: None,
        }
    }

    pub fn epoch(&self) -> Option<u64> {
        self.member.as_ref().map(Member::epoch)
    }

    pub fn has_turn(&self) -> bool {
        self.proposer.as_ref().is_some_and(Proposer::is_active)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.proposer.as_ref().filter(|_| !self.prompted.is_empty())?.deadline()
    }

    pub fn disconnect(&mut self) {
        self.node = None;
        self.proposer.iter_mut().for_each(Proposer::stop);
    }

    pub fn handle(
        &mut self,
        federation: &Federation,
        group: GroupId,
        reply: EpochReply,
        rng: &mut Rng,
    ) -> Option<EpochRequest> {
        self.heard.push(reply.clone());
        match reply {
            EpochReply::Epochs { epochs, newest } => {
                epochs.iter().for_each(|epoch| self.enter(federation, group, epoch));
                return self.fetch_up_to(newest);
            }
            EpochReply::Welcome { seating, newest } if self.member.is_none() => {
                assert!(tessellate_consensus::is_valid_certificate(federation, &seating.certificate));
                let value = EpochValue::from_seating(&seating).unwrap();
                self.member = Some(Member::join(&self.identity, &mut self.keyring, &value).unwrap());
                return self.fetch_up_to(newest);
            }
            EpochReply::Prompt { epoch, claim, intents, .. } => {
                if let Some(claim) = claim {
                    let fresh =
                        || Proposer::new(group, self.identity.key.clone(), StreamId(random_bytes(rng)));
                    self.proposer.get_or_insert_with(fresh).begin(federation, claim);
                    self.prompted.clear();
                }
                self.prompted.extend(intents.iter().map(|record| Intent::parse(group, record).unwrap()));
                return self.fetch_up_to(epoch);
            }
            EpochReply::Promise { promise, mark } => {
                self.proposer.as_mut()?.handle_promise(federation, promise, mark)
            }
            EpochReply::Withheld(epoch) => return Some(EpochRequest::AwaitRelease { epoch }),
            EpochReply::Dismissed { .. } => {
                self.proposer.as_mut()?.stop();
                let insists = EpochRequest::Volunteer { has_own_commit: true, leaf: None };
                return (self.conduct == Conduct::Hogs).then_some(insists);
            }
            _ => {}
        }
        None
    }

    pub fn poll(&mut self, federation: &Federation, clock: Clock, rng: &mut Rng) -> Option<EpochRequest> {
        let (member, proposer) = (self.member.as_mut()?, self.proposer.as_mut()?);
        let (roster, slot) = (member.roster(), member.epoch() + 1);
        self.prompted.retain(|intent| matches!(roster.progress(intent), Progress::Waiting | Progress::Early));
        if self.conduct == Conduct::Censors {
            self.prompted.retain(|intent| intent.author() == self.identity.device());
        }
        self.prompted.first()?;
        let accept =
            match proposer.poll(federation, clock.now, slot, |device| roster.seat(*device).is_some())? {
                Step::Prepare(prepare) => return Some(EpochRequest::Prepare(prepare)),
                _ if self.conduct == Conduct::Hogs => return None,
                Step::Accept(accept) => accept,
                Step::Choose => {
                    if self.offered.as_ref().is_none_or(|(offered, _)| *offered != slot) {
                        let built = match self.conduct {
                            Conduct::Resets => member.propose_reset(&[], &self.prompted, clock.unix_s, rng),
                            _ => member.propose(&self.prompted, clock.unix_s, rng),
                        };
                        let Ok(value) = built else {
                            proposer.stop();
                            return Some(EpochRequest::Decline);
                        };
                        let mut value = value.to_wire();
                        if self.conduct == Conduct::Spoils {
                            value.body = value.body.slice(1..);
                        }
                        self.offered = Some((slot, value));
                    }
                    proposer.propose(clock.now, slot, self.offered.as_ref()?.1.hash())?
                }
            };
        let own = self.offered.as_ref().map(|(_, value)| value.clone());
        let value = own.filter(|value| value.hash() == accept.proposal.choice.value);
        Some(EpochRequest::Accept { accept, value })
    }

    fn enter(&mut self, federation: &Federation, group: GroupId, epoch: &Epoch) {
        assert!(is_certified(federation, group, epoch));
        let is_next =
            |member: &&mut Member| member.epoch() + 1 == epoch.number() && member.status() != Status::Removed;
        if let Some(member) = self.member.as_mut().filter(is_next) {
            member.process(&self.keyring, &EpochValue::from_wire(&epoch.value).unwrap()).unwrap();
        }
    }

    fn fetch_up_to(&self, newest: u64) -> Option<EpochRequest> {
        let member = self.member.as_ref().filter(|member| member.status() != Status::Removed)?;
        (member.epoch() < newest).then(|| EpochRequest::Fetch { from: member.epoch() + 1, leaf: None })
    }
}
