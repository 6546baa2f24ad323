//! Fetching every relay's signed date, for a device whose clock disagrees with this node's.

use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::time::Dated;
use tessellate_wire::{NodeId, RelayId, RelaySigned, Shard};

use super::Gateway;
use crate::SessionId;
use crate::context::Context;

impl Gateway {
    pub(super) fn ask_dates(&mut self, cx: &mut Context, id: SessionId, nonce: u64, shard: Option<Shard>) {
        self.sessions
            .get_mut(id)
            .into_iter()
            .for_each(|session| session.awaited_dates = RelayId::ALL.into_iter().collect());
        for relay in RelayId::ALL {
            let node = match shard {
                Some(shard) => cx.federation.owner(relay, Shard(shard.0 % SHARDS)),
                None => any_node_of(cx, relay),
            };
            if node == cx.id {
                self.pass_on_date(cx, id.0, sign_date(cx, nonce));
            } else {
                cx.send(node, Lane::Control, &PeerMessage::AskDate { session: id.0, nonce });
            }
        }
    }

    pub fn pass_on_date(&mut self, cx: &mut Context, session: u64, dated: RelaySigned<Dated>) {
        let id = SessionId(session);
        if let Some(session) =
            self.sessions.get_mut(id).filter(|session| session.awaited_dates.contains(dated.relay))
        {
            session.awaited_dates.remove(dated.relay);
            self.answer(cx, id, &ToDevice::Date(dated));
        }
    }

    pub fn tell_date(&self, cx: &mut Context, asker: NodeId, session: u64, nonce: u64) {
        cx.send(asker, Lane::Control, &PeerMessage::Date { session, dated: sign_date(cx, nonce) });
    }
}

fn sign_date(cx: &Context, nonce: u64) -> RelaySigned<Dated> {
    cx.signer.sign(Dated { nonce, unix_s: cx.clock.unix_s })
}

fn any_node_of(cx: &mut Context, relay: RelayId) -> NodeId {
    if relay == cx.id.relay {
        return cx.id;
    }
    let shard = Shard(cx.random() as u16 % SHARDS);
    let answering = cx.peers.iter().find(|(node, peer)| node.relay == relay && peer.is_up);
    answering.map_or_else(|| cx.federation.owner(relay, shard), |(node, _)| node)
}
