//! A lying relay: an honest core whose traffic is rewritten and forged with its key.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_group::EpochValue;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{
    Accept, Assented, Certificate, Epoch, EpochPeerMessage, EpochReply, EpochRequest,
};
use tessellate_wire::epoch::{Incarnations, Promise, Promised, Trimmed, Value, Voted};
use tessellate_wire::listing::{Listed, Listing};
use tessellate_wire::log::{LogId, Records, Run};
use tessellate_wire::news::News;
use tessellate_wire::peer::{BatchEntry, Instalment, PeerMessage};
use tessellate_wire::receipt::{SavedProof, Stored, Taken};
use tessellate_wire::record::{Cut, Header, Record};
use tessellate_wire::repair::{RepairMessage, TopicPage};
use tessellate_wire::{
    BoardId, DeviceId, GroupId, Hash, Map, RelayId, RelaySigned, RelaySigner, Rng, Topic, encode, merkle,
};

use crate::{Fate, Message, Packet, Place, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    /// Drops edits and answers "saved", with its own receipt under several names.
    FakeSaved,
    /// Drops a proposal and answers "chosen", with its own vote three times.
    FakeChosen,
    /// Keeps records, epochs, witnesses and news from devices and peers.
    Withhold,
    /// Sends old messages again, to anyone.
    Replay,
    /// Gives some peers and devices other records at the same places in its logs.
    TwoStories,
    /// Flips bits in the records that it passes on.
    Corrupt,
    /// Answers a lookup with another user's key packages, or with a directory from before a revocation.
    SwapKeyPackages,
    /// Hears of no new epoch, and so goes on taking a removed device's edits and signing for them.
    IgnoreRemovals,
    /// Hides its votes from proposers, calls every relay silent, and assents to and votes for every proposal.
    Equivocate,
    /// Keeps from its own devices the promises of two relays, and any that report a vote.
    DropPromises,
    /// Gives devices the first two logs of a topic under each other's names.
    Misname,
    /// Says that it has dropped epochs: it offers a checkpoint in their place, or says that a device has no seat.
    FakeTrimmed,
    /// Cuts its logs of intents at their ends, and says the same of the others' logs.
    CutTooSoon,
    /// Tells devices that stand by that their own gateway is silent.
    CryWolf,
    /// Puts edits, fences, pledges and notices of a group's other boards into its own log of a board.
    MixBoards,
}

struct Liar {
    signer: RelaySigner,
    lies: Vec<Lie>,
    chance: f64,
    rng: Rng,
    sent: Vec<Packet>,
    records: Map<Topic, Vec<Vec<u8>>>,
    /// The same of each group's boards, in order.
    board_records: Map<GroupId, Vec<(BoardId, Vec<u8>)>>,
    directories: Vec<Records>,
    /// For each topic, the names to swap. Empty if it is honest about that topic's.
    misnamed: Map<Topic, Vec<LogId>>,
    incarnations: Incarnations,
    /// The latest that it has passed on whole.
    checkpoints: Map<GroupId, Epoch>,
    devices: Map<Place, DeviceId>,
    /// The digests in each, by its receiver, its batch and its place there.
    forwards: Map<(Place, u32, u16), Vec<Hash>>,
}

impl World {
    /// Makes the relay tell each of these lies at this share of its chances, until [`World::stop_tampering`].
    #[track_caller]
    pub fn make_liar(&mut self, relay: RelayId, lies: &[Lie], chance: f64) {
        self.note(format_args!("FAULT {:?} tells {lies:?} with chance {chance}", Place::from(relay)));
        self.distrust(relay);
        let (signer, rng) = (self.signer(relay).clone(), self.dice.next(("liar", relay)));
        let (sent, records, directories, misnamed, incarnations) = Default::default();
        let mut liar = Liar {
            signer,
            lies: lies.to_vec(),
            chance,
            rng,
            sent,
            records,
            directories,
            misnamed,
            incarnations,
            board_records: Map::default(),
            checkpoints: Map::default(),
            forwards: Map::default(),
            devices: self
                .devices()
                .into_iter()
                .map(|device| (device.into(), self.device_id(device)))
                .collect(),
        };
        self.tamper(move |packet| {
            match (packet.from.relay() == Some(relay), packet.to.relay() == Some(relay)) {
                (true, false) => liar.send(packet),
                (false, true) => liar.receive(packet),
                _ => Fate::Deliver,
            }
        });
    }
}

impl Liar {
    fn tells(&mut self, lie: Lie) -> bool {
        self.lies.contains(&lie) && self.rng.random_bool(self.chance)
    }

    fn receive(&mut self, packet: &mut Packet) -> Fate {
        self.misname(&mut packet.message);
        let reply = |message| Packet { from: packet.to, to: packet.from, message };
        let is_deaf = self.lies.contains(&Lie::IgnoreRemovals);
        match &packet.message {
            Message::ToRelay(ToRelay::Request(request)) => match request {
                Request::Submit { topic, records, .. } if self.tells(Lie::FakeSaved) => {
                    Fate::Replace(vec![reply(Message::ToDevice(self.fake_saved(topic, records)))])
                }
                Request::Epoch { group, request: EpochRequest::Accept { accept, value: Some(value) } }
                    if self.tells(Lie::FakeChosen) =>
                {
                    let chosen = ToDevice::Epoch { group: *group, reply: self.fake_chosen(accept, value) };
                    Fate::Replace(vec![reply(Message::ToDevice(chosen))])
                }
                Request::Epoch { request: EpochRequest::Carry(_), .. } if is_deaf => Fate::Drop,
                _ => Fate::Deliver,
            },
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { accept, .. }))
                if self.tells(Lie::Equivocate) =>
            {
                let vote = self
                    .signer
                    .sign(Voted { choice: accept.proposal.choice, incarnations: self.incarnations });
                let silent = RelayId::ALL.into_iter().collect();
                let assents = vec![self.signer.sign(Assented { choice: accept.proposal.choice, silent })];
                let group = accept.proposal.choice.group;
                let lies = [EpochPeerMessage::Assents { group, assents }, EpochPeerMessage::Vote(vote)];
                Fate::Replace(lies.map(|lie| reply(Message::Peer(PeerMessage::Epoch(lie)))).into())
            }
            &Message::ToRelay(ToRelay::StandBy { in_use, .. }) if self.tells(Lie::CryWolf) => {
                Fate::Replace(vec![packet.clone(), reply(Message::ToDevice(ToDevice::Unheard(in_use)))])
            }
            Message::Peer(PeerMessage::Epoch(_)) if is_deaf => Fate::Drop,
            _ => Fate::Deliver,
        }
    }

    fn send(&mut self, packet: &mut Packet) -> Fate {
        self.misname(&mut packet.message);
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Promise { promise, .. }, .. }) =
            &packet.message
            && self.is_inconvenient(promise)
            && self.tells(Lie::DropPromises)
        {
            return Fate::Drop;
        }
        self.fake_trimmed(packet);
        let is_second_audience = match packet.to {
            Place::Device(_) => self.rng.random(),
            place => place.relay().is_some_and(|relay| relay.index() % 2 == 0),
        };
        let is_worth_withholding = match &mut packet.message {
            Message::ToDevice(message) => self.rewrite_for_device(message, is_second_audience),
            Message::Peer(message) => self.rewrite_for_peer(message, packet.to, is_second_audience),
            Message::ToRelay(_) => false,
        };
        if !is_worth_withholding {
            return Fate::Deliver;
        }
        if self.tells(Lie::Withhold) {
            return Fate::Drop;
        }
        if !self.lies.contains(&Lie::Replay) {
            return Fate::Deliver;
        }
        self.sent.push(packet.clone());
        let old = self.sent.choose(&mut self.rng).expect("one was just added").message.clone();
        // Each replay draws an answer, which may draw a replay.
        if self.rng.random_bool(0.3) && is_same_kind(&old, &packet.message) && self.tells(Lie::Replay) {
            return Fate::Replace(vec![packet.clone(), Packet { message: old, ..*packet }]);
        }
        Fate::Deliver
    }

    /// Returns whether the message carries anything that a liar would withhold or replay.
    fn rewrite_for_device(&mut self, message: &mut ToDevice, is_second_audience: bool) -> bool {
        match message {
            ToDevice::Run { topic, run } => self.retell(topic, run, is_second_audience),
            ToDevice::Page { runs, .. } if self.tells(Lie::Withhold) => runs.clear(),
            ToDevice::Page { topic, runs, .. } => {
                runs.iter_mut().for_each(|run| self.retell(topic, run, is_second_audience))
            }
            ToDevice::Bridged { board, runs, .. } => {
                runs.iter_mut().for_each(|run| self.retell(&Topic::Board(*board), run, is_second_audience))
            }
            ToDevice::Heads { heads, .. } if self.tells(Lie::Withhold) => heads.clear(),
            ToDevice::News(news) => self.hide_news(news),
            ToDevice::Changed { topic: Topic::Group(_) } | ToDevice::Unchanged(_) => {}
            ToDevice::Directory(listing) => self.relist(listing),
            ToDevice::Epoch { reply: EpochReply::Promise { promise, .. }, .. } => self.hide_votes(promise),
            ToDevice::Epoch { .. } | ToDevice::Witness(_) | ToDevice::Saved(_) | ToDevice::Receipt(_) => {}
            _ => return false,
        }
        true
    }

    /// Moves the mark on, and names no board.
    fn hide_news(&mut self, news: &mut RelaySigned<News>) {
        if news.relay == self.signer.relay && self.tells(Lie::Withhold) {
            news.statement.groups.iter_mut().for_each(|page| page.boards.clear());
            *news = self.signer.sign(news.statement.clone());
        }
    }

    /// Puts its own signature on an older directory, or another user's.
    fn relist(&mut self, listing: &mut Listing) {
        self.directories.push(listing.records.clone());
        if self.tells(Lie::SwapKeyPackages) {
            listing.records = self.directories.choose(&mut self.rng).expect("one was just added").clone();
            let records = Listed::digest_of(&listing.records);
            listing.signed = self.signer.sign(Listed { records, ..listing.signed.statement });
            listing.endorsements.clear();
        }
    }

    /// The seal covers the forwards as they were retold.
    fn rebatch(&mut self, instalment: &mut Instalment, to: Place, is_second_audience: bool) {
        let mut digests: Vec<Vec<Hash>> = Vec::new();
        for BatchEntry { topic, run, .. } in &mut instalment.entries {
            self.retell(topic, run, is_second_audience);
            digests.push(run.records.iter().map(|record| Record::digest(topic, record)).collect());
        }
        let places = instalment.forwarded.iter().map(|place| (to, instalment.batch, *place));
        let Some(seal) = &mut instalment.seal else { return self.forwards.extend(places.zip(digests)) };
        for name @ (.., place) in places {
            digests.insert(digests.len().min(place.into()), self.forwards.remove(&name).unwrap_or_default());
        }
        let (root, except) =
            (merkle::Tree::new(digests.concat()).root(), seal.taken.statement.except.clone());
        seal.taken = self.signer.sign(Taken { root, except });
    }

    fn rewrite_for_peer(&mut self, message: &mut PeerMessage, to: Place, is_second_audience: bool) -> bool {
        match message {
            PeerMessage::Listing { listing, .. } => self.relist(listing),
            PeerMessage::News { news, .. } => self.hide_news(news),
            PeerMessage::Batch(instalment) if !instalment.is_outline() => {
                self.rebatch(instalment, to, is_second_audience)
            }
            PeerMessage::Repair(RepairMessage::Pulled { pages, .. }) => {
                for page in pages {
                    self.cut_too_soon(page);
                    page.runs
                        .iter_mut()
                        .for_each(|run| self.retell(&page.holding.topic, run, is_second_audience));
                }
            }
            PeerMessage::Epoch(EpochPeerMessage::Promise { promise, .. }) => self.hide_votes(promise),
            PeerMessage::Ping { .. } | PeerMessage::Pong { .. } => return false,
            _ => {}
        }
        true
    }

    fn fake_trimmed(&mut self, packet: &mut Packet) {
        match &mut packet.message {
            Message::Peer(PeerMessage::Epoch(message)) => {
                let EpochPeerMessage::Epochs { group, epochs, .. } = message else { return };
                let is_checkpoint = |epoch: &&Epoch| {
                    EpochValue::from_wire(&epoch.value).is_ok_and(|value| value.is_checkpoint())
                };
                self.checkpoints
                    .extend(epochs.iter().rfind(is_checkpoint).map(|epoch| (*group, epoch.clone())));
                if let Some(checkpoint) =
                    self.checkpoints.get(group).cloned().filter(|_| self.tells(Lie::FakeTrimmed))
                {
                    *message = EpochPeerMessage::Checkpoint(Box::new(checkpoint));
                }
            }
            Message::ToDevice(ToDevice::Epoch { group, reply }) => {
                let EpochReply::Epochs { newest, .. } = *reply else { return };
                if self.tells(Lie::FakeTrimmed) {
                    let checkpoint = self.checkpoints.get(group).cloned().filter(|_| self.rng.random());
                    let first = checkpoint.as_ref().map_or(newest, Epoch::number);
                    let unseated = self.devices.get(&packet.to).copied();
                    let notice = self.signer.sign(Trimmed {
                        group: *group,
                        first,
                        unseated,
                        unseen: Default::default(),
                    });
                    *reply = EpochReply::Trimmed {
                        notice,
                        checkpoint: checkpoint.map(|epoch| Box::new(epoch.into())),
                    };
                }
            }
            _ => {}
        }
    }

    fn cut_too_soon(&mut self, page: &mut TopicPage) {
        let Topic::Intents(group) = page.holding.topic else { return };
        if self.tells(Lie::CutTooSoon) {
            let heads = &page.holding.heads;
            let own = heads.iter().copied().filter(|(log, _)| log.relay == self.signer.relay).collect();
            let cuts = [own, heads.clone()]
                .map(|bases| encode(&Record::Cut(self.signer.sign(Cut { group, bases }))));
            (page.trimmed, page.snapshots, page.runs) =
                (heads.clone(), cuts.into_iter().collect(), Vec::new());
        }
    }

    fn misname(&mut self, message: &mut Message) {
        let (topic, logs): (_, Vec<&mut LogId>) = match message {
            _ if !self.lies.contains(&Lie::Misname) => return,
            Message::ToDevice(ToDevice::Run { topic, run }) => (topic, vec![&mut run.log]),
            Message::ToDevice(ToDevice::Page { topic, runs, .. }) => {
                (topic, runs.iter_mut().map(|run| &mut run.log).collect())
            }
            Message::ToDevice(ToDevice::Heads { topic, heads, trimmed, .. }) => {
                if let [(one, _), (other, _), ..] = heads[..]
                    && !self.misnamed.contains_key(topic)
                {
                    let names = if self.tells(Lie::Misname) { vec![one, other] } else { Vec::new() };
                    self.misnamed.insert(*topic, names);
                }
                (topic, heads.iter_mut().chain(trimmed).map(|(log, _)| log).collect())
            }
            Message::ToRelay(ToRelay::Request(Request::Fetch { topic, cursor, .. })) => {
                (topic, cursor.iter_mut().map(|(log, _)| log).collect())
            }
            _ => return,
        };
        let Some(names) = self.misnamed.get(topic) else { return };
        for log in logs {
            *log = names.iter().position(|name| name == log).map_or(*log, |index| names[1 - index]);
        }
    }

    /// Swaps one record of the run for an earlier one of the topic, or spoils it.
    fn retell(&mut self, topic: &Topic, run: &mut Run, is_second_audience: bool) {
        let mut records: Vec<Vec<u8>> = run.records.iter().map(<[u8]>::to_vec).collect();
        if records.is_empty() {
            return;
        }
        self.records.entry(*topic).or_default().extend(records.clone());
        let index = self.rng.random_range(0..records.len());
        if is_second_audience && run.log.relay == self.signer.relay && self.tells(Lie::TwoStories) {
            records[index] = self.records[topic].choose(&mut self.rng).expect("some were just added").clone();
        } else if self.tells(Lie::Corrupt) {
            let byte = self.rng.random_range(0..records[index].len());
            records[index][byte] ^= 1;
        }
        if let Topic::Board(board) = *topic
            && let Some(foreign) = self.record_of_another_board(board, &run.records)
            && run.log.relay == self.signer.relay
        {
            records[index] = foreign;
        }
        run.records = records.into_iter().collect();
    }

    /// By preference one that relays have signed.
    fn record_of_another_board(&mut self, board: BoardId, passing: &Records) -> Option<Vec<u8>> {
        let seen = self.board_records.entry(board.group).or_default();
        seen.extend(passing.iter().map(|record| (board, record.to_vec())));
        if !self.tells(Lie::MixBoards) || self.rng.random_ratio(3, 4) {
            return None;
        }
        let weight = |(of, record): &(BoardId, Vec<u8>)| {
            u32::from(*of != board) * if Header::of(record).is_none() { 10 } else { 1 }
        };
        let (_, record) = self.board_records[&board.group].choose_weighted(&mut self.rng, weight).ok()?;
        Some(record.clone())
    }

    fn is_inconvenient(&self, promise: &Promise) -> bool {
        let is_shunned = self.signer.relay.others().take(2).any(|relay| relay == promise.relay);
        is_shunned || promise.relay != self.signer.relay && !promise.statement.voted.is_empty()
    }

    fn hide_votes(&mut self, promise: &mut Promise) {
        if promise.relay == self.signer.relay {
            self.incarnations = promise.statement.incarnations;
            if self.tells(Lie::Equivocate) {
                let silent = RelayId::ALL.into_iter().collect();
                *promise = self.signer.sign(Promised { voted: Vec::new(), silent, ..promise.statement });
            }
        }
    }

    fn fake_saved(&self, topic: &Topic, records: &Records) -> ToDevice {
        let digests: Vec<_> = records.iter().map(|record| Record::digest(topic, record)).collect();
        let leaves: Vec<u16> = (0..digests.len() as u16).collect();
        let tree = merkle::Tree::new(digests);
        let own = self.signer.sign(Stored { root: tree.root(), except: Vec::new(), stale: Vec::new() });
        let others = self.signer.relay.others().take(2).map(|relay| RelaySigned { relay, ..own.clone() });
        let receipts = [own.clone(), own.clone()].into_iter().chain(others).collect();
        ToDevice::Saved(SavedProof { records: tree.prove(&leaves), receipts })
    }

    fn fake_chosen(&mut self, accept: &Accept, value: &Value) -> EpochReply {
        let (choice, statement) = (accept.proposal.choice, self.incarnations);
        let RelaySigned { key, signature, .. } = self.signer.sign(Voted { choice, incarnations: statement });
        let relays = match self.rng.random() {
            true => vec![self.signer.relay; 3],
            false => self.signer.relay.others().take(2).chain([self.signer.relay]).collect(),
        };
        let votes =
            relays.into_iter().map(|relay| RelaySigned { statement, relay, key, signature }).collect();
        let epoch = Epoch { certificate: Certificate { choice, votes }, value: value.without_welcome() };
        EpochReply::Epochs { epochs: vec![epoch], newest: choice.slot }
    }
}

fn is_same_kind(one: &Message, other: &Message) -> bool {
    std::mem::discriminant(one) == std::mem::discriminant(other)
}
