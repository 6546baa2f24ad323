//! Ending what a session has at one owner, and nothing else of it.

use smallvec::SmallVec;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::link::Up;
use tessellate_wire::{NodeId, Shards, Topic};

use super::Gateway;
use super::sessions::Session;
use crate::SessionId;
use crate::context::Context;

pub const RESTART_BITS: u32 = 8;

/// An owner to which a session's requests have gone.
pub struct UsedOwner {
    pub node: NodeId,
    /// Part of the name that it knows the session by, so that answers from before a restart go nowhere.
    restarts: u8,
    /// Those that it was asked about, in order.
    shards: SmallVec<[u16; 8]>,
    /// One of those, which spares most edits a look at the rest.
    last_shard: Option<u16>,
}

impl UsedOwner {
    pub fn name_of(&self, id: SessionId) -> u64 {
        id.0 << RESTART_BITS | u64::from(self.restarts)
    }

    /// With the owner's shards in between, so that a user in thousands of groups is still sent only a few ranges.
    fn shards_to_restart(&self, cx: &Context, others: &[UsedOwner]) -> Shards {
        let span = self.shards.first().zip(self.shards.last()).map(|(first, last)| *first..last + 1);
        let elsewhere: Shards = others.iter().flat_map(|other| other.shards.iter().copied()).collect();
        let between = &(&Shards::from_iter(span) & &cx.federation.shards_of(self.node)) - &elsewhere;
        &between | &self.shards.iter().copied().collect()
    }
}

impl Session {
    pub fn name_at(&self, id: SessionId, owner: NodeId) -> Option<u64> {
        self.owners.iter().find(|used| used.node == owner).map(|used| used.name_of(id))
    }

    /// Returns the session's name there.
    pub fn note_request(&mut self, id: SessionId, owner: NodeId, request: &Request) -> u64 {
        let index = self.owners.iter().position(|used| used.node == owner).unwrap_or_else(|| {
            self.owners.push(UsedOwner {
                node: owner,
                restarts: self.restarts,
                shards: SmallVec::new(),
                last_shard: None,
            });
            self.owners.len() - 1
        });
        let used = &mut self.owners[index];
        for shard in request.topics().map(|topic| topic.shard()) {
            if used.last_shard.replace(shard.0) != Some(shard.0)
                && let Err(place) = used.shards.binary_search(&shard.0)
            {
                used.shards.insert(place, shard.0);
            }
        }
        used.name_of(id)
    }
}

/// Takes out of a request what the device will ask again when it restarts these shards. Returns whether any is left.
pub fn trim(request: &mut Request, shards: &Shards) -> bool {
    let stays = |topic: Topic| !shards.contains(&topic.shard().0);
    match request {
        Request::AskNews { .. } => true,
        Request::Resubscribe { topics } => {
            topics.retain(|dormant| stays(dormant.topic));
            !topics.is_empty()
        }
        _ => stays(request.topic()),
    }
}

impl Gateway {
    /// Restarts what sessions have at an owner whose link has ended, since they may have missed something, or that
    /// has lost the route of one of their shards, since they must not use two for it.
    pub fn restart_unlinked(&mut self, cx: &mut Context) {
        let left = self.uplinks.reroute(cx);
        if left.is_empty() && self.uplinks.broken.is_empty() {
            return;
        }
        let broken = std::mem::take(&mut self.uplinks.broken);
        let is_lost = |used: &UsedOwner| {
            broken.contains(&used.node)
                || left
                    .get(&used.node)
                    .is_some_and(|lost| used.shards.iter().any(|shard| lost.contains(shard)))
        };
        for id in self.sessions.matching(|session| session.owners.iter().any(is_lost)) {
            while let Some(session) = self.sessions.get_mut(id)
                && let Some(index) = session.owners.iter().position(is_lost)
            {
                let used = session.owners.remove(index);
                let shards = used.shards_to_restart(cx, &session.owners);
                session.restarting.push(shards.clone());
                if !broken.contains(&used.node) {
                    self.uplinks.send(cx, used.node, Up::Closed { session: used.name_of(id) }, 0);
                }
                self.void(id, &shards);
                self.sessions.send(cx, id, &ToDevice::Restart(shards));
            }
        }
    }

    pub(super) fn handle_restarted(&mut self, cx: &mut Context, id: SessionId, shards: &Shards) {
        if let Some(Session { restarting, .. }) = self.sessions.get_mut(id)
            && restarting.first() == Some(shards)
        {
            restarting.remove(0);
            if !self.lobby.holds(id) {
                self.enter_lobby(cx, id, true);
            }
        }
    }

    pub(super) fn leave_owners(&mut self, cx: &mut Context, id: SessionId) {
        let Some(session) = self.sessions.get_mut(id) else { return };
        self.lobby.forget(id);
        self.brake.retain(id, |_| false);
        (session.restarting, session.blocked) = Default::default();
        session.parts.iter_mut().for_each(|parts| _ = parts.sender.withdraw(|_| true));
        for used in std::mem::take(&mut session.owners) {
            self.uplinks.send(cx, used.node, Up::Closed { session: used.name_of(id) }, 0);
        }
        self.void(id, &Shards::all());
    }

    fn void(&mut self, id: SessionId, shards: &Shards) {
        let Some(session) = self.sessions.get_mut(id) else { return };
        let is_in = |topic: &Topic| shards.contains(&topic.shard().0);
        self.lobby.retain(id, |request| trim(request, shards));
        self.brake.retain(id, |request| trim(request, shards));
        session.restarts = session.restarts.wrapping_add(1);
        let topics: Vec<Topic> = session.subscribed.extract_if(is_in).collect();
        topics.iter().for_each(|topic| self.leave(id, topic));
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::GroupId;
    use tessellate_wire::dormant::Dormant;

    use super::*;

    #[test]
    fn a_restart_takes_only_its_own_shards_out_of_a_list_of_dormant_topics() {
        let both @ [_, second] =
            [1, 2].map(|id| Dormant::at(Topic::of_group(GroupId([id; 32])), None, Vec::new()));
        let [first_shard, second_shard] = both.map(|it| Shards::from_iter([it.topic.shard().0]));
        let mut request = Request::Resubscribe { topics: both.into() };
        assert!(trim(&mut request, &first_shard));
        assert_eq!(request, Request::Resubscribe { topics: vec![second] });
        assert!(!trim(&mut request, &second_shard));
    }
}
