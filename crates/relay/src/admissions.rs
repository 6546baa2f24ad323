//! Telling every node whom a limited token has admitted, so that its allowance holds for all of them together.
//!
//! The news goes to one owner in each relay, and from there to that relay's gateways. A liar can spend only the
//! allowance of a token that it has seen, which it could also do by connecting.

use tessellate_storage::Store;
use tessellate_wire::admission::AdmissionToken;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Hash, NodeId, Refusal, RelayId, Shard, UserId};

use crate::owner::{Shared, charge_token};

pub fn admit(shared: &mut Shared<impl Store>, token: &AdmissionToken, user: UserId) -> Result<(), Refusal> {
    if charge_token(shared, token, user)? {
        let owners = RelayId::ALL.map(|relay| shared.cx.federation.owner(relay, shard_of(token)));
        tell(shared, owners, token, user);
        pass_on(shared, token, user);
    }
    Ok(())
}

pub fn handle_admitted(shared: &mut Shared<impl Store>, token: &AdmissionToken, user: UserId) {
    let keys = shared.cx.federation.admission_keys();
    if token.admitting_key(keys, user, shared.cx.clock.unix_s).is_some()
        && charge_token(shared, token, user) == Ok(true)
    {
        pass_on(shared, token, user);
    }
}

fn pass_on(shared: &mut Shared<impl Store>, token: &AdmissionToken, user: UserId) {
    let (own, federation) = (shared.cx.id, shared.cx.federation.clone());
    if federation.owner(own.relay, shard_of(token)) == own {
        let gateways =
            federation.operator(own.relay).nodes.iter().filter(|node| node.device_address.is_some());
        tell(shared, gateways.map(|node| NodeId { number: node.number, ..own }), token, user);
    }
}

fn tell(
    Shared { cx, .. }: &mut Shared<impl Store>,
    nodes: impl IntoIterator<Item = NodeId>,
    token: &AdmissionToken,
    user: UserId,
) {
    let own = cx.id;
    for node in nodes.into_iter().filter(|node| *node != own) {
        cx.send(node, Lane::Control, &PeerMessage::Admitted { token: Box::new(token.clone()), user });
    }
}

fn shard_of(token: &AdmissionToken) -> Shard {
    let [high, low, ..] = Hash::of("tessellate token", token).0;
    Shard(u16::from_be_bytes([high, low]) % SHARDS)
}
