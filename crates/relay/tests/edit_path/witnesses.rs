//! Witnesses that are asked for together, and so share signatures.

use std::collections::BTreeSet;

use tessellate_wire::RelayId;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::receipt::Witness;

use crate::rig;
use crate::rig::{inbox, node};

#[test]
fn each_of_many_witnesses_holds_alone_and_only_for_its_own_statement() {
    let mut rig = rig([1; 5]);
    let (client, relays) = (rig.connect(node(0, 0), 1), RelayId::ALL.into_iter().collect());
    rig.run_ms(100);
    for nonce in 0..37 {
        rig.request(
            client,
            Request::AskWitnesses { topic: inbox(1), nonce, relays, is_routine: nonce % 2 == 0 },
        );
    }
    rig.run_ms(1500);
    let witness = |message: &ToDevice| {
        if let ToDevice::Witness(witness) = message { Some(witness.clone()) } else { None }
    };
    let witnesses: Vec<Witness> = rig.clients[client].got.iter().filter_map(witness).collect();
    let answers: BTreeSet<_> =
        witnesses.iter().map(|witness| (witness.relay, witness.statement.nonce)).collect();
    assert_eq!(answers.len(), 5 * 37);
    for mut witness in witnesses {
        assert!(witness.is_current(&rig.charter.federation));
        witness.statement.nonce ^= 2;
        assert!(!witness.is_current(&rig.charter.federation));
    }
}
