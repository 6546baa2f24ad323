//! Telling a device which of its groups' boards have been edited since it last asked, here or at another relay.

use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::news::{GroupNews, Known, News};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Refusal, RelayId, RelaySigned, Topic};

use crate::epochs::Caller;
use crate::owner::Owner;
use crate::scheduler::{LOOKUP_BYTES, MESSAGE_BYTES};

/// In one answer, which is then about 45 KB.
const PAGE_BOARDS: usize = 2048;
/// Reading one of many neighbouring rows.
const ROW_BYTES: usize = LOOKUP_BYTES / 8;

impl<S: Store> Owner<S> {
    pub(super) fn ask_for_news(
        &mut self,
        caller: Caller,
        relay: RelayId,
        nonce: u64,
        groups: &[Known],
    ) -> Result<(), Refusal> {
        if !Known::are_askable(groups) {
            return Err(Refusal::Malformed(
                "a question for news names too many groups, or not in order".into(),
            ));
        }
        let (session, links) = (caller.session, &self.shared.audiences.links);
        let is_own = links.gateway_of(session).is_some_and(|gateway| gateway.relay == relay);
        let mut owners = Vec::with_capacity(groups.len());
        for known in groups {
            let topic = Topic::Group(known.group);
            let verdict = (self.check_owned(topic))
                .and_then(|()| self.shared.audiences.links.check_room(session))
                .and_then(|()| self.check_reader(caller, topic))
                .map_err(|refusal| self.shared.refuse(session, topic, Operation::AskNews, refusal));
            let cx = &self.shared.cx;
            let owner = if is_own { cx.id } else { cx.federation.owner(relay, topic.shard()) };
            owners.push(verdict.ok().map(|()| owner));
        }
        let mut rest = groups;
        for owners in owners.chunk_by(PartialEq::eq) {
            let run = rest.split_off(..owners.len()).expect("each group has an entry");
            match owners[0] {
                Some(owner) if owner == self.shared.cx.id => {
                    run.iter().for_each(|known| self.shared.audiences.await_news(known.group, session));
                    let news = self.sign_news(nonce, run);
                    self.pass_on_news(session, news);
                }
                Some(owner) if self.shared.cx.peers.round_trip(owner).is_some() => {
                    let question = PeerMessage::AskNews { session, nonce, groups: run.to_vec() };
                    self.shared.cx.send(owner, Lane::Live, &question);
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(in crate::owner) fn tell_news(&mut self, to: NodeId, session: u64, nonce: u64, groups: &[Known]) {
        if Known::are_askable(groups) && groups.iter().all(|known| self.shared.cx.owns(known.group.shard())) {
            let news = self.sign_news(nonce, groups);
            self.shared.cx.send(to, Lane::Live, &PeerMessage::News { session, news });
        }
    }

    pub(in crate::owner) fn pass_on_news(&mut self, session: u64, news: Box<RelaySigned<News>>) {
        self.shared.audiences.links.reply(session, Pace::Soon, &ToDevice::News(news));
    }

    /// It need not wait for the disk. After a crash, a mark stands no further than what the disk has kept.
    fn sign_news(&mut self, nonce: u64, run: &[Known]) -> Box<RelaySigned<News>> {
        let mut room = PAGE_BOARDS;
        let groups = run.iter().filter_map(|known| self.news_of(known, &mut room)).collect();
        let cost = MESSAGE_BYTES + run.len() * LOOKUP_BYTES + (PAGE_BOARDS - room) * ROW_BYTES;
        self.shared.cx.scheduler.charge_unqueued(cost);
        Box::new(self.shared.cx.signer.sign(News::new(nonce, run, groups)))
    }

    /// `None` if the device knows all.
    fn news_of(&mut self, known: &Known, room: &mut usize) -> Option<GroupNews> {
        let (shared, group) = (&mut self.shared, known.group);
        let from = known.mark.and_then(|mark| self.feed.position_of(&shared.store, mark));
        let limit = if shared.heavy_reads.are_spent_on(group.0) { 0 } else { *room };
        let (boards, next) = shared.show_boards(group, from.unwrap_or(0), limit);
        shared.heavy_reads.count(group.0, boards.len() * ROW_BYTES);
        *room = room.saturating_sub(boards.len());
        let epoch = shared.standing(group).map(|standing| standing.epoch);
        let is_behind =
            self.follower.may_lack(&shared.cx.peers, group.shard()) || self.reserve.has_left_gaps();
        let (mark, has_more) = (self.feed.news_mark(next), next.is_some());
        (from.is_none() || epoch != known.epoch || !boards.is_empty() || has_more || is_behind)
            .then_some(GroupNews { group, epoch, boards, mark, has_more, is_behind })
    }
}
