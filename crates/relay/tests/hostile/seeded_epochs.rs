//! Random attacks on consensus, with the lying relay's key and the group's only member's.

use rand::RngExt;
use serde::Serialize;
use tessellate_wire::device::Request;
use tessellate_wire::epoch::*;
use tessellate_wire::peer::Finding;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::*;

use crate::arena::LIAR;
use crate::seeded::Attacker;

#[derive(Serialize)]
struct Prepares(GroupId, u64, Ballot);

impl Signable for Prepares {
    const PURPOSE: &'static str = "tessellate prepare";
}

impl Attacker {
    pub fn attack_epochs(&mut self) {
        for _ in 0..3 {
            if self.pick(&[true, false, false]) {
                let request = Request::Epoch { group: self.group(), request: self.epoch_request() };
                self.arena.request(self.arena.client, request);
            } else {
                let message = PeerMessage::Epoch(self.epoch_message());
                (0..self.count(3)).for_each(|_| self.arena.tell_all(&message));
            }
        }
    }

    fn epoch_request(&mut self) -> EpochRequest {
        match self.arena.rig.rng.random_range(0..8) {
            0 => EpochRequest::Create(self.value()),
            1 => EpochRequest::Volunteer { has_own_commit: true, leaf: None },
            2 => EpochRequest::Prepare(self.prepare()),
            3 => {
                let (accept, value) = self.accept();
                EpochRequest::Accept { accept, value: Some(value).filter(|_| self.pick(&[true, false])) }
            }
            4 => EpochRequest::Carry(self.epochs()),
            5 => EpochRequest::AskEnforced { epoch: self.number() },
            6 => EpochRequest::AwaitRelease { epoch: self.number() },
            _ => EpochRequest::FetchChapters { newest: Hash::ZERO, leaf: None },
        }
    }

    fn epoch_message(&mut self) -> EpochPeerMessage {
        let group = self.group();
        let subject = self.pick(&[Subject::Group(group), Subject::From(GroupId([0xff; 32]))]);
        match self.arena.rig.rng.random_range(0..19) {
            0 => EpochPeerMessage::Create(self.value()),
            1 => EpochPeerMessage::Prepare { group, prepare: self.prepare() },
            2 => EpochPeerMessage::Inquire { group, prepare: self.prepare() },
            3 => {
                let reached = Reached { group, round: self.number() };
                let (promise, mark) = (self.promise(), self.signed(reached));
                EpochPeerMessage::Promise { promise, mark, values: vec![self.value(); self.count(20)] }
            }
            4 => {
                let (accept, value) = self.accept();
                EpochPeerMessage::Accept { accept, value }
            }
            5 => EpochPeerMessage::AskAssents(self.accept().0),
            6 => {
                let assented = Assented { choice: self.choice(Hash::ZERO), silent: self.relays() };
                EpochPeerMessage::Assents { group, assents: vec![self.signed(assented); self.count(2_000)] }
            }
            7 => {
                let voted = Voted { choice: self.choice(Hash::ZERO), incarnations: [self.incarnation(); 5] };
                EpochPeerMessage::Vote(self.signed(voted))
            }
            8 => EpochPeerMessage::Epochs { group, epochs: self.epochs(), newest: self.number() },
            9 => EpochPeerMessage::Fork(Box::new([(); 2].map(|()| self.epoch().certificate))),
            10 => EpochPeerMessage::Checkpoint(Box::new(self.epoch())),
            11 => EpochPeerMessage::Recover { announcement: self.announcement(), subject },
            12 => EpochPeerMessage::Outdated(vec![self.announcement(); self.count(2_000)]),
            13 => {
                let (slot, promised, voted) = (self.slot(), self.claim(), self.past_votes());
                let state = AcceptorState { slot, promised, voted, assented: Some(self.choice(Hash::ZERO)) };
                let findings = Findings::Group { group, state, values: vec![self.value()] };
                let known = vec![self.announcement(); self.count(2_000)];
                EpochPeerMessage::Report(Report { nonce: self.number(), known, findings })
            }
            14 => {
                let trimmed =
                    Trimmed { group, first: self.number(), unseated: None, unseen: Default::default() };
                EpochPeerMessage::Trimmed { session: self.number(), notice: self.signed(trimmed) }
            }
            15 => EpochPeerMessage::Chapters { group, page: vec![self.body().into(); self.count(50)] },
            16 => EpochPeerMessage::Vacated { group, ballot: self.ballot() },
            17 => {
                let vote = PastVote::new(&self.proposal(Hash::ZERO), Vec::new());
                EpochPeerMessage::Finish { vote, prepare: self.prepare() }
            }
            _ => EpochPeerMessage::Checked {
                group,
                value: Hash::ZERO,
                finding: self.pick(&[Finding::Agrees, Finding::Disagrees, Finding::Revoked]),
            },
        }
    }

    fn signed<T: Signable>(&self, statement: T) -> RelaySigned<T> {
        self.arena.rig.signer(LIAR).sign(statement)
    }

    fn group(&mut self) -> GroupId {
        let own = self.arena.group;
        self.pick(&[own, own, own, GroupId([9; 32])])
    }

    /// Mostly the open one.
    fn slot(&mut self) -> u64 {
        let any = self.number();
        self.pick(&[1, 1, any])
    }

    fn relays(&mut self) -> RelaySet {
        RelayId::ALL.into_iter().filter(|_| self.arena.rig.rng.random()).collect()
    }

    fn ballot(&mut self) -> Ballot {
        let (device, stream) = (self.arena.mal.identity.device(), StreamId(self.arena.rig.rng.random()));
        let ballot = Ballot { round: self.slot(), device, stream };
        self.pick(&[Ballot::ZERO, ballot, ballot])
    }

    fn claim(&mut self) -> Claim {
        let ballot = self.ballot();
        let mark = self.signed(Reached { group: self.arena.group, round: ballot.round.wrapping_sub(1) });
        Claim { ballot, backing: vec![mark; self.count(2_000)] }
    }

    fn prepare(&mut self) -> Prepare {
        let (slot, claim) = (self.slot(), self.claim());
        let signature = self.arena.mal.identity.key.sign(&Prepares(self.arena.group, slot, claim.ballot));
        Prepare { slot, claim, signature }
    }

    fn value(&mut self) -> Value {
        Value { header: self.body().into(), body: self.body().into(), welcome: self.body().into() }
    }

    fn choice(&mut self, value: Hash) -> Choice {
        Choice { group: self.group(), slot: self.slot(), ballot: self.ballot(), value }
    }

    fn proposal(&mut self, value: Hash) -> Proposal {
        let choice = self.choice(value);
        Proposal { choice, signature: self.arena.mal.identity.key.sign(&choice) }
    }

    fn past_votes(&mut self) -> Vec<PastVote> {
        let (proposal, silent) = (self.proposal(Hash::ZERO), self.relays());
        let assent = self.signed(Assented { choice: proposal.choice, silent }).restated(silent);
        vec![PastVote::new(&proposal, vec![assent; self.count(5)]); self.count(100)]
    }

    fn promise(&mut self) -> Promise {
        let (group, ballot, slot, voted) = (self.group(), self.ballot(), self.slot(), self.past_votes());
        let (silent, incarnations) = (self.relays(), [self.incarnation(); 5]);
        self.signed(Promised { group, ballot, slot, voted, silent, incarnations })
    }

    fn accept(&mut self) -> (Accept, Value) {
        let value = self.value();
        let (proposal, backing) = (self.proposal(value.hash()), self.claim().backing);
        (Accept { proposal, backing, promises: vec![self.promise(); self.count(50)] }, value)
    }

    fn incarnation(&mut self) -> Incarnation {
        Incarnation {
            key: self.pick(&[0, 0, u16::MAX]),
            count: self.number() as u32,
            node: self.number() as u16,
        }
    }

    pub fn shards(&mut self) -> tessellate_wire::Shards {
        let (start, end) = (self.number() as u16, self.number() as u16);
        vec![start..end, end / 4..end / 2].into()
    }

    fn announcement(&mut self) -> Announcement {
        let shards = self.shards();
        let announced = Announced { incarnation: self.incarnation(), shards, nonce: self.number() };
        self.signed(announced)
    }

    /// With the liar's vote alone, perhaps many times.
    fn epoch(&mut self) -> Epoch {
        let value = self.value();
        let (choice, incarnations) = (self.choice(value.hash()), [self.incarnation(); 5]);
        let vote = self.signed(Voted { choice, incarnations }).restated(incarnations);
        Epoch { certificate: Certificate { choice, votes: vec![vote; self.count(200)] }, value }
    }

    fn epochs(&mut self) -> Vec<Epoch> {
        let epoch = self.epoch();
        vec![epoch.clone(); self.count(1_000).min((4 << 20) / codec::size_of(&epoch))]
    }
}
