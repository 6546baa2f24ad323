//! A lying relay has the keys that two others have given up, and the group has had an epoch since.

use tessellate_device::membership::{Change, Status};
use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{
    Certificate, Choice, Epoch, EpochPeerMessage, EpochReply, Incarnations, Value, Voted,
};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, Hash, NodeId, RelaySigner};

use crate::support::seconds;

struct Scene {
    world: World,
    ann: Dev,
    group: GroupId,
    liar: NodeId,
    keys: [RelaySigner; 3],
}

impl Scene {
    /// Ann is at the liar.
    fn new() -> Scene {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let keys = [0, 1, 2].map(|seat| world.signer(relay(seat)).clone());
        for seat in [1, 2] {
            world.change_key(relay(seat));
            world.nodes().into_iter().for_each(|node| world.tell_map(node));
            world.run_for(seconds(10));
        }
        world.commit(ann, group, Change::Rotate);
        world.run_for(seconds(5));
        world.kill(bob);
        world.allow_forks();
        world.distrust(relay(0));
        let liar = world.federation().owner(relay(0), group.shard());
        Scene { world, ann, group, liar, keys }
    }

    /// A valid value for the next epoch, which no relay gets to see.
    fn catch_proposal(&mut self) -> (Choice, Value) {
        let caught = std::rc::Rc::new(std::cell::RefCell::new(None));
        let seen = caught.clone();
        self.world.tamper(move |packet| match &packet.message {
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { accept, value })) => {
                seen.replace(Some((accept.proposal.choice, value.clone())));
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        self.world.change(self.ann, self.group, Change::Rotate);
        self.world.run_until("there is a proposal", |_| caught.borrow().is_some());
        caught.take().unwrap()
    }

    fn certify(&self, choice: Choice) -> Certificate {
        let incarnations = Incarnations::default();
        let vote = |key: &RelaySigner| key.sign(Voted { choice, incarnations }).restated(incarnations);
        Certificate { choice, votes: self.keys.iter().map(vote).collect() }
    }

    fn tell(&mut self, reply: EpochReply, message: EpochPeerMessage) {
        let (from, group) = (self.liar.into(), self.group);
        let to_ann = Message::ToDevice(ToDevice::Epoch { group, reply });
        self.world.inject(Packet { from, to: self.ann.into(), message: to_ann });
        let peer = self.world.federation().owner(relay(3), group.shard()).into();
        self.world.inject(Packet { from, to: peer, message: Message::Peer(PeerMessage::Epoch(message)) });
        self.world.run_for(seconds(1));
    }
}

#[test]
fn neither_a_device_nor_a_relay_takes_an_epoch_from_it() {
    let mut scene = Scene::new();
    let (choice, value) = scene.catch_proposal();
    let (epochs, newest) = (vec![Epoch { certificate: scene.certify(choice), value }], choice.slot);
    let reply = EpochReply::Epochs { epochs: epochs.clone(), newest };
    scene.tell(reply, EpochPeerMessage::Epochs { group: scene.group, epochs, newest });
    // The relay would have passed it on.
    assert_eq!(scene.world.group(scene.ann, scene.group).unwrap().epoch, newest - 1);
}

#[test]
fn nor_can_it_stop_the_group_with_a_fork_that_it_has_made_up() {
    let mut scene = Scene::new();
    let (choice, _) = scene.catch_proposal();
    let rival = |value| scene.certify(Choice { slot: 1, value: Hash([value; 32]), ..choice });
    let fork = Box::new([rival(1), rival(2)]);
    scene.tell(EpochReply::Fork(fork.clone()), EpochPeerMessage::Fork(fork));
    assert_eq!(scene.world.group(scene.ann, scene.group).unwrap().status, Status::Member);
    scene.world.stop_tampering();
    scene.world.commit(scene.ann, scene.group, Change::Rotate);
}
