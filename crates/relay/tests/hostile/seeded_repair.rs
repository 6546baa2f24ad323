//! What a lying relay can ask for in a repair, and answer to a node that has rebooted.

use bytes::Bytes;
use tessellate_relay::Boot;
use tessellate_storage::Store;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::receipt::{Stored, Taken};
use tessellate_wire::repair::{NotePlace, RepairMessage};
use tessellate_wire::*;

use crate::arena::LIAR;
use crate::rig::node;
use crate::seeded::Attacker;

const REMOVED: DeviceId = DeviceId([5; 32]);

impl Attacker {
    pub fn attack_repair(&mut self) {
        let (victim, group) = (node(2, 0), self.arena.group);
        let mut store = self.arena.rig.take_out(victim).store_mut().reopened();
        // The node publishes a removed writer's pledges as it copies them.
        store.put(&[&b"L"[..], &group.0, &encode(&REMOVED)].concat(), encode(&1u64).into());
        self.arena.rig.start(victim, store, Boot::Unproven);
        for _ in 0..8 {
            let note = self.pledged();
            let copies = self.count(2_000).min((7 << 20) / note.len());
            self.arena.notes.push(vec![note; copies].into_iter().collect());
        }
        for _ in 0..100 {
            if !self.arena.notes.is_empty() {
                self.arena.run_ms(100);
            }
        }
        assert!(self.arena.notes.is_empty(), "the node never asked for the liar's pledges");
        for _ in 0..8 {
            let message = PeerMessage::Repair(self.repair_message());
            self.arena.tell_all(&message);
            self.arena.rest_briefly();
        }
    }

    /// A batch and its receipts, as the relay encodes them.
    fn pledged(&mut self) -> Vec<u8> {
        let (group, root) = (self.arena.group, Hash::of("root", &self.number()));
        let digests = vec![root; self.count(MAX_BATCH_RECORDS) + self.pick(&[0, 0, 1])];
        let edits: Vec<_> = (0..self.count(2_000) as u16)
            .map(|leaf| {
                (self.pick(&[leaf..leaf + 1, leaf..leaf + 1, 0..2, 1..u16::MAX]), group, REMOVED, 0u64)
            })
            .collect();
        let signer = self.arena.rig.signer(LIAR);
        let batch = Bytes::from(encode(&(signer.sign(Taken { root, except: vec![] }), digests, edits)));
        let receipts: Vec<_> = (0..self.count(100) as u16)
            .map(|leaf| signer.sign(Stored { root, except: vec![leaf; self.count(2_000)], stale: vec![] }))
            .collect();
        encode(&(0u8, batch, receipts))
    }

    fn repair_message(&mut self) -> RepairMessage {
        let (id, group, shards) = (self.number(), self.arena.group, self.shards());
        let pledges = NotePlace::Pledges { numbers: self.number()..self.number(), row: self.number() as u16 };
        let places =
            [NotePlace::FIRST, pledges, NotePlace::Boards(self.body()), NotePlace::Rows(self.body())];
        match self.pick(&[0, 0, 1, 2]) {
            0 => RepairMessage::AskNotes { id, shards, from: self.pick(&places) },
            1 => RepairMessage::AskWelcomes { group, epochs: vec![self.number(); self.count(100_000)] },
            _ => RepairMessage::Welcomes { group, welcomes: vec![(id, self.body().into()); self.count(100)] },
        }
    }
}
