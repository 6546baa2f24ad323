//! What arrives from relays, and which part of the device each message is for.

use std::time::Duration;

use tessellate_wire::codec::messages;
use tessellate_wire::device::{Hello, Operation, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::identity::SessionProof;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::limits::{PROTOCOL_VERSION, SAVED_RELAYS};
use tessellate_wire::log::{Heads, Records, Run};
use tessellate_wire::objection::Retained;
use tessellate_wire::receipt::Witness;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::shorthand::Short;
use tessellate_wire::{BoardId, GroupId, Malformed, NodeId, Refusal, Set, Shards, Topic};

use super::Device;
use crate::board::{Board, is_only_being_checked};
use crate::context::{Context, Errand, Standing};
use crate::link::{Trouble, dismissal};
use crate::membership::Status;
use crate::reading::mailbox::Mailbox;
use crate::rows::Table;
use crate::{ConnectionId, Document, Event, Store};

/// A device that heard from a relay with a majority within this knows its groups' epochs as well as one that stayed. It is
/// by the date, since other clocks stop while a machine sleeps.
const HANDOVER_S: u64 = 2;

impl<S: Store, D: Document> Device<S, D> {
    pub fn handle_frame(&mut self, connection: ConnectionId, frame: &[u8]) {
        self.handle_progress(connection);
        self.core.context.carrier.note_frame(connection, frame.len(), self.core.context.clock.now);
        self.core.context.link.note_frame(connection, frame.len());
        self.handle_messages(connection, frame, false);
    }

    /// `is_assembled` says that they came in parts.
    fn handle_messages(&mut self, connection: ConnectionId, encoded: &[u8], is_assembled: bool) {
        for message in messages::<ToDevice>(encoded) {
            let context = &mut self.core.context;
            let Some(node) = context.link.node_of(connection).filter(|_| !self.has_failed) else { return };
            let message = match message {
                Ok(ToDevice::Part(_)) if is_assembled => Err(Malformed("a part lies within a part".into())),
                Ok(ToDevice::Part(part)) => {
                    let (slow_runs, now) = (&mut context.carrier.slow_runs, context.clock.now);
                    slow_runs.handle_part(&part, |id| self.boards.contains_key(id), now);
                    let can_ask =
                        |id: &_| part.is_bulk && self.boards.get(id).is_some_and(Board::is_witnessed);
                    let slow = slow_runs.take_slow(can_ask, now);
                    if let Some(board) = slow.and_then(|id| self.boards.get_mut(&id)) {
                        board.handle_slow_run(context);
                    }
                    match context.carrier.handle_part(&mut context.link, connection, part, context.clock.now)
                    {
                        Ok(whole) => {
                            if let Some(whole) = whole {
                                context.carrier.slow_runs.handle_whole(&whole);
                                self.handle_messages(connection, &whole, true);
                            }
                            continue;
                        }
                        Err(error) => Err(error),
                    }
                }
                other => other,
            };
            let message = message.unwrap_or_else(|error| ToDevice::Goodbye(Refusal::Malformed(error.0)));
            if let Some(refusal) = dismissal(&message) {
                context.link.handle_dismissal(connection, &refusal, context.clock.now, &mut context.rng);
                if refusal == Refusal::NotAdmitted {
                    self.renewal.handle_refusal();
                }
                return context.emit(Event::Dismissed { node, refusal });
            }
            let reached = context.link.reachable().len();
            match message {
                ToDevice::Challenge { challenge, .. } => self.handle_challenge(connection, node, challenge),
                ToDevice::Pong(pong) => {
                    let (link, now) = (&mut context.link, context.clock.now);
                    context.calendar.hear(pong.unix_s, None, now);
                    let was_congested = link.is_congested();
                    let was_short = link.is_short_of_signers(SAVED_RELAYS, now);
                    if link.handle_pong(connection, pong, now, &mut context.rng) {
                        context.rows.put(Table::Distances.key(), &link.latencies());
                    }
                    if was_congested || was_short && !link.is_short_of_signers(SAVED_RELAYS, now) {
                        self.outbox.touch_waiting(context);
                    }
                }
                ToDevice::Reachable(reachable) => {
                    context.link.handle_reachable(connection, reachable, context.clock.now, &mut context.rng)
                }
                ToDevice::Congested => {
                    context.link.handle_congested(connection, context.clock.now, &mut context.rng)
                }
                ToDevice::Release(release) => context.link.handle_release(connection, release),
                ToDevice::Unheard(silent) => {
                    context.link.handle_unheard(connection, silent, context.clock.now)
                }
                ToDevice::Elsewhere { for_ms } => context.link.handle_elsewhere(
                    connection,
                    Duration::from_millis(for_ms.into()),
                    context.clock.now,
                ),
                ToDevice::NoRoom { from_rank } => {
                    context.link.handle_no_room(connection, from_rank, context.clock.now)
                }
                ToDevice::Crowded if !context.link.is_session(connection) => {
                    context.link.handle_crowded_standby(connection, context.clock.now)
                }
                ToDevice::Took(took) if !context.link.is_session(connection) => {
                    context.carrier.handle_late_took(connection, took)
                }
                // It proves itself, and a relay sends it once, often before the connection is the session.
                ToDevice::Charter(charter) => context.follow_charter(&charter),
                ToDevice::Map(map) => context.follow_map(*map),
                ToDevice::Bridged { board, epoch, runs } => {
                    self.handle_bridged(connection, board, epoch, &runs)
                }
                ToDevice::Saved(proof) if !context.link.is_session(connection) => {
                    self.outbox.handle_saved_copy(&mut self.core, proof)
                }
                ToDevice::Short(short @ Short::Saved { .. }) if !context.link.is_session(connection) => {
                    if let Some(ToDevice::Saved(proof)) = self.shorthand.expand(short, |_| None) {
                        self.outbox.handle_saved_copy(&mut self.core, proof)
                    }
                }
                ToDevice::Restart(shards) => {
                    if context.link.handle_restart(connection, shards.clone(), context.clock.now) {
                        self.restart(&shards);
                    }
                }
                // A roll call may go through a second relay.
                ToDevice::Witness(witness) if !matches!(witness.statement.topic, Topic::Intents(_)) => {
                    self.handle_witness(witness)
                }
                message @ ToDevice::Unasked { .. } => self.handle_message(message),
                ToDevice::Witness(witness)
                    if !context.link.is_session(connection) && witness.relay == node.relay =>
                {
                    self.outbox.handle_direct_witness(&mut self.core, &witness)
                }
                _ if !context.link.is_session(connection) => {}
                message => self.handle_message(message),
            }
            let Context { link, clock, .. } = &self.core.context;
            if link.is_session(connection) {
                self.in_touch_at = (link.reachable().len() >= MAJORITY).then_some(clock.unix_s);
            }
            if (self.core.context.link.reachable().len()..reached).contains(&(SAVED_RELAYS - 1)) {
                self.outbox.touch_waiting(&mut self.core.context);
            }
            if reached < MAJORITY.min(self.core.context.link.reachable().len()) {
                self.outbox.retry_overdue(&mut self.core.context);
            }
            self.outbox.follow_reach(&mut self.core.context);
        }
    }

    /// The node has answered a step of the handshakes, or part of a frame has come. A driver that cannot tell may leave this out.
    pub fn handle_progress(&mut self, connection: ConnectionId) {
        let context = &mut self.core.context;
        context.link.handle_progress(connection, context.clock.now);
    }

    /// The connection or attempt failed or ended.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        let context = &mut self.core.context;
        if let Some(node) = context.link.node_of(connection) {
            context.refusals.by_relay[node.relay.index()] = None;
        }
        context.link.handle_closed(connection, context.clock.now, &mut context.rng);
    }

    /// In place of [`Device::handle_closed`], if the node has refused the handshake and named a time to come back.
    pub fn handle_turned_away(&mut self, connection: ConnectionId, retry: Duration) {
        let context = &mut self.core.context;
        context.link.handle_turned_away(connection, retry, context.clock.now, &mut context.rng);
    }

    fn handle_challenge(&mut self, connection: ConnectionId, node: NodeId, challenge: u128) {
        let (context, identity) = (&mut self.core.context, self.core.membership.identity());
        let hello = || {
            ToRelay::Hello(Box::new(Hello {
                version: PROTOCOL_VERSION,
                credential: identity.credential.clone(),
                signature: identity.key.sign(&SessionProof { relay: node.relay, challenge }),
                token: context.config.token.clone(),
                edition: context.config.federation.edition(),
                release: context.config.release,
            }))
        };
        context.link.handle_challenge(connection, hello, context.clock.now);
    }

    pub(super) fn begin_session(&mut self) {
        let context = &mut self.core.context;
        context.carrier.begin_session(&context.link);
        self.shorthand = Default::default();
        self.restart(&Shards::all());
    }

    /// Nothing that was asked about these shards will be answered.
    fn restart(&mut self, shards: &Shards) {
        let (context, is_void) = (&mut self.core.context, |topic: &Topic| shards.contains(&topic.shard().0));
        context.carrier.restart(shards);
        context.held.retain(|(_, request)| !is_void(&request.topic()));
        self.outbox.ask_about_unsaved(context, shards);
        context.holdings.begin_session();
        self.closed_boards.restart();
        self.news.restart(context, shards);
        let has_swapped = context.link.has_just_swapped(context.clock.now);
        let begin = if has_swapped { Board::resume } else { Board::resync };
        self.boards.iter_mut().filter(|(id, _)| is_void(&Topic::Board(**id))).for_each(|(_, it)| begin(it));
        let begin =
            if has_swapped && !self.core.membership.is_revoked() { Mailbox::resume } else { Mailbox::resync };
        self.mailboxes.iter_mut().filter(|(topic, _)| is_void(topic)).for_each(|(_, it)| begin(it));
        for (topic, download) in self.downloads.iter_mut().filter(|(topic, _)| is_void(topic)) {
            download.restart();
            context.agenda.touch(*topic);
        }
        let is_handover = self.in_touch_at.is_some_and(|at| context.clock.unix_s.abs_diff(at) <= HANDOVER_S);
        self.subscribe_afresh(shards, is_handover);
        let context = &mut self.core.context;
        context.calendar.handle_connected();
        self.outbox.restart(context, shards, is_handover);
        self.core.membership.handle_connected(context, shards);
        self.review_all_withheld();
        self.restart_checks(shards);
        self.restart_spaces(shards);
    }

    fn subscribe_afresh(&mut self, shards: &Shards, is_handover: bool) {
        for (topic, mailbox) in &self.mailboxes {
            if mailbox.is_resuming() && shards.contains(&topic.shard().0) {
                self.subscriptions.dormant.note_answer(*topic, mailbox.feed.cursor.heads());
            }
        }
        let busy: Set<GroupId> =
            self.boards.keys().copied().chain(self.outbox.boards()).map(|id| id.group).collect();
        let membership = &self.core.membership;
        let if_idle = |topic: Topic| match topic.group() {
            Some(group) => {
                let info = membership.group(group).filter(|info| info.status == Status::Member)?;
                (membership.is_settled(group) && !busy.contains(&group)).then_some((topic, Some(info.epoch)))
            }
            None => self.mailboxes.get(&topic)?.is_resuming().then_some((topic, None)),
        };
        let (single, dormant) =
            self.subscriptions.restart(&mut self.core.context, shards, is_handover, if_idle);
        single.into_iter().for_each(|topic| self.subscribe_if_due(topic));
        self.subscriptions.dormant.ask(&mut self.core.context, dormant);
    }

    fn handle_message(&mut self, message: ToDevice) {
        let core = &mut self.core;
        match message {
            ToDevice::Heads { topic, epoch, heads, trimmed, snapshots, retained, is_fetching } => {
                if is_fetching {
                    let board = topic.board().and_then(|id| self.boards.get_mut(&id));
                    board.into_iter().for_each(|board| board.await_page(&mut core.context));
                    self.mailboxes
                        .get_mut(&topic)
                        .into_iter()
                        .for_each(|it| it.feed.await_page(&mut core.context));
                }
                self.handle_heads(topic, epoch, heads, trimmed, snapshots, retained);
            }
            ToDevice::Unchanged(digests) => {
                for digest in digests {
                    if let Some(((topic, epoch), heads)) = self.subscriptions.dormant.take_unchanged(digest) {
                        self.handle_heads(topic, epoch, heads, Heads::new(), Records::default(), None);
                    }
                }
            }
            ToDevice::Run { topic, run } => self.handle_run(topic, run),
            ToDevice::Short(Short::Start { board, .. }) if !self.boards.contains_key(&board) => {}
            ToDevice::Short(short) => {
                let message = self.shorthand.expand(short, |digest| self.outbox.sent_record(digest));
                message.into_iter().for_each(|message| self.handle_message(message));
            }
            // An honest relay that has more sends some of it.
            ToDevice::Page { runs, more: true, .. } if runs.is_empty() => core.context.report(Trouble::Wrong),
            ToDevice::Page { topic: Topic::Board(id), runs, more } if !self.boards.contains_key(&id) => {
                self.look_for_proof(id, &runs);
                self.handle_peeked(id, &runs, more)
            }
            ToDevice::Page { topic, runs, .. } => self.handle_page(topic, &runs),
            ToDevice::Crowded => core.context.link.handle_crowded(core.context.clock.now),
            ToDevice::Date(dated) => {
                let context = &mut core.context;
                context.calendar.handle_answer(&context.config.federation, &dated, context.clock.now);
            }
            ToDevice::Took(took) => {
                core.context.carrier.handle_took(took, core.context.clock.now);
                self.outbox.handle_took(&mut core.context);
            }
            ToDevice::Queued(board) => {
                if self.boards.contains_key(&board) {
                    core.context.carrier.slow_runs.handle_queued(board, core.context.clock.now);
                }
            }
            ToDevice::Changed { topic } => self.handle_changed(topic),
            ToDevice::News(news) => self.handle_news(&news),
            ToDevice::Saved(proof) => self.outbox.handle_saved(core, proof),
            ToDevice::Recalled { topic, held } => self.outbox.handle_recalled(&mut core.context, topic, held),
            ToDevice::Fenced { board, fenced } => self.outbox.handle_fenced(core, board, *fenced),
            ToDevice::Lacks { topic } => self.outbox.handle_lacks(&mut core.context, topic),
            ToDevice::Receipt(receipt) => self.outbox.handle_receipt(core, receipt),
            ToDevice::Witness(witness) => self.handle_witness(witness),
            ToDevice::FewWitnesses { topic, nonce } => {
                core.context.holdings.handle_few(topic, nonce);
                core.context.agenda.touch(topic);
            }
            ToDevice::Unasked { topic, nonce, relays } => {
                core.context.holdings.handle_unasked(topic, nonce, relays);
                core.context.agenda.touch(topic);
            }
            ToDevice::Presence { board, records } => {
                let board = self.shorthand.board_named(board, self.boards.keys().copied());
                let board = board.and_then(|board| self.boards.get_mut(&board));
                board.into_iter().for_each(|board| board.handle_presence(core, &records));
            }
            ToDevice::AskPresence { board, base } => self
                .boards
                .get_mut(&board)
                .into_iter()
                .for_each(|board| board.handle_lacked_presence(core, base)),
            ToDevice::FewerCursors { board, gap_ms } => {
                let (gap, now) = (Duration::from_millis(gap_ms.into()), core.context.now());
                self.boards.get_mut(&board).into_iter().for_each(|board| board.space_presence(gap, now))
            }
            ToDevice::SnapshotWanted { board, confirm } => {
                self.handle_snapshot_wanted(board, confirm.clone(), confirm)
            }
            ToDevice::SpaceWanted { board, proof } => self.handle_snapshot_wanted(board, None, Some(proof)),
            ToDevice::LiftWanted { board, user } => self.handle_lift_wanted(board, user),
            ToDevice::Directory(listing) => core.membership.handle_listing(&mut core.context, *listing),
            ToDevice::Invitations(groups) => {
                groups
                    .into_iter()
                    .for_each(|group| core.membership.handle_invitation(&mut core.context, group));
                let inbox = self.mailboxes.get_mut(&Topic::Inbox(core.membership.identity().user()));
                inbox.into_iter().for_each(|inbox| inbox.handle_no_page(core, None));
            }
            ToDevice::Epoch { group, reply: EpochReply::Withheld(epoch) } => {
                self.handle_withheld(group, epoch)
            }
            ToDevice::Epoch { group, reply: EpochReply::Released(epoch) } => {
                self.handle_released(group, epoch)
            }
            ToDevice::Epoch { group, reply } => {
                if let EpochReply::Prompt { unix_s, .. } = reply {
                    core.context.calendar.hear(unix_s, Some(group.shard()), core.context.clock.now);
                }
                if let EpochReply::Embargo { user, stands: true, .. } = reply {
                    self.handle_lift_wanted(group.first_board(), user);
                }
                if reply == EpochReply::Renew {
                    self.core.context.handle_turn_to_renew(group);
                }
                self.core.membership.handle_reply(&mut self.core.context, group, reply);
                self.touch_group(group).into_iter().for_each(|id| self.rebuild_if_tainted(id));
            }
            ToDevice::Refused { topic, operation, refusal } => self.handle_refused(topic, operation, refusal),
            ToDevice::Unsupported(message) => {
                if let ToRelay::Request(request) = *message {
                    self.handle_refused(request.topic(), request.operation(), Refusal::Unsupported);
                }
            }
            ToDevice::Challenge { .. }
            | ToDevice::Bridged { .. }
            | ToDevice::Release(_)
            | ToDevice::Unknown(_)
            | ToDevice::Charter(_)
            | ToDevice::Map(_)
            | ToDevice::Congested
            | ToDevice::Elsewhere { .. }
            | ToDevice::Goodbye(_)
            | ToDevice::NoRoom { .. }
            | ToDevice::Part(_)
            | ToDevice::Pong { .. }
            | ToDevice::Reachable(_)
            | ToDevice::Unheard(_)
            | ToDevice::Restart(_) => {}
        }
    }

    /// Takes a page of a closed board.
    pub(super) fn handle_peeked(&mut self, id: BoardId, runs: &[Run], has_more: bool) {
        if self.news.handle_page(&mut self.core.context, self.core.id, id, runs, has_more) {
            self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
        }
    }

    fn handle_witness(&mut self, witness: Witness) {
        let (core, topic) = (&mut self.core, witness.statement.topic);
        let board = topic.board().and_then(|id| self.boards.get(&id));
        let is_light = matches!(topic, Topic::Board(_)) && board.is_some_and(|board| board.state().is_none());
        let Context { holdings, config, clock, agenda, .. } = &mut core.context;
        let federation = (!is_light).then_some(&*config.federation);
        let Some(answer) = holdings.handle_witness(witness, federation, clock.now) else { return };
        agenda.touch(topic);
        if let (Some(group), Some(epoch)) = (topic.group(), answer.holds.epoch) {
            core.hear_of_epoch(group, epoch, Some(answer.relay));
        }
        self.outbox.handle_answer(core, &answer);
        self.closed_boards.handle_answer(&core.context, &answer);
        core.membership.handle_answer(&mut core.context, &answer);
        if let Topic::Board(id) = topic
            && self.watches_for_news(id)
        {
            self.news.handle_word(&mut self.core.context, id, Some(&answer.holds.heads));
        }
    }

    fn handle_heads(
        &mut self,
        topic: Topic,
        epoch: Option<u64>,
        heads: Heads,
        trimmed: Heads,
        snapshots: Records,
        retained: Option<Box<Retained>>,
    ) {
        let core = &mut self.core;
        self.subscriptions.handle_heads(topic, &heads);
        core.context.link.note_answer();
        core.context.agenda.touch(topic);
        if let Topic::Group(group) = topic {
            core.membership.handle_relay_epoch(&mut core.context, group, epoch);
            return self.ask_for_news(group);
        }
        let Topic::Board(id) = topic else {
            return self
                .mailboxes
                .get_mut(&topic)
                .into_iter()
                .for_each(|mailbox| mailbox.handle_heads(heads.clone(), &trimmed));
        };
        core.membership.handle_relay_epoch(&mut core.context, id.group, epoch);
        self.outbox.touch_stalled_uploads(&mut core.context);
        self.outbox.note_held(topic, heads.clone());
        if let Some(board) = self.boards.get_mut(&id) {
            board.handle_heads(&mut self.outbox, heads, trimmed, snapshots, retained);
            // Only a member is answered, so this says as much as an invitation that the relay may be hiding.
            if epoch.is_some() && core.membership.group(id.group).is_none() {
                core.membership.handle_invitation(&mut core.context, id.group);
            }
        } else if self.watches_for_news(id) {
            self.news.handle_heads(&mut self.core.context, id, &heads);
            if self.is_kept_first_board(id) {
                self.spaces.lists.handle_hint(&mut self.core.context, id.group);
            }
        }
        self.check_attachments(id);
        if id.is_first() {
            self.touch_group(id.group);
        }
    }

    fn handle_run(&mut self, topic: Topic, run: Run) {
        if let Some(id) =
            topic.board().filter(|id| self.is_in_a_list(id.group) && self.boards.contains_key(id))
        {
            self.date_board(id, || run.records.iter().filter_map(Header::of).any(|it| it.kind == Kind::Edit));
        }
        if let Topic::Board(id) = topic
            && let Some(board) = self.boards.get_mut(&id)
        {
            return board.handle_run(&mut self.core, &mut self.outbox, run);
        }
        self.core.context.agenda.touch(topic);
        if let Some(mailbox) = self.mailboxes.get_mut(&topic) {
            mailbox.handle_run(&mut self.core, run);
            self.note_mail(topic);
        }
    }

    /// A later epoch may disallow some of the edits, and only the session brings that.
    fn handle_bridged(&mut self, connection: ConnectionId, id: BoardId, epoch: u64, runs: &[Run]) {
        let core = &mut self.core;
        core.hear_of_epoch(id.group, epoch, core.context.link.node_of(connection).map(|node| node.relay));
        if let Some(board) = self.boards.get_mut(&id).filter(|_| core.epoch(id.group) >= Some(epoch)) {
            board.handle_bridged(core, runs);
            if core.context.link.is_session(connection) && core.epoch(id.group) == Some(epoch) {
                self.subscriptions.note_epoch(Topic::of_group(id.group));
            }
            core.context.link.handle_bridged(connection, core.context.clock.now);
            core.context.agenda.touch(Topic::Board(id));
        }
    }

    fn note_mail(&mut self, topic: Topic) {
        if let Topic::Keys(user) = topic
            && let Some(inbox) = self.mailboxes.get_mut(&Topic::Inbox(user))
        {
            inbox.sift_again(&mut self.core);
        }
    }

    fn handle_page(&mut self, topic: Topic, runs: &[Run]) {
        let core = &mut self.core;
        core.context.agenda.touch(topic);
        match topic {
            Topic::Board(id) => self
                .boards
                .get_mut(&id)
                .into_iter()
                .for_each(|board| board.handle_page(core, &mut self.outbox, runs)),
            Topic::Blob(id, _) => {
                self.downloads
                    .get_mut(&topic)
                    .into_iter()
                    .for_each(|download| download.handle_page(core, id, runs));
            }
            _ => {
                self.mailboxes
                    .get_mut(&topic)
                    .into_iter()
                    .for_each(|mailbox| mailbox.handle_page(core, runs));
                self.note_mail(topic);
            }
        }
    }

    fn handle_changed(&mut self, topic: Topic) {
        match topic {
            Topic::Group(group) => self.spaces.lists.handle_hint(&mut self.core.context, group),
            Topic::Board(id) if id.is_first() && self.watches_for_news(id) => {
                self.news.handle_word(&mut self.core.context, id, None);
                if self.is_kept_first_board(id) {
                    self.subscriptions.renew(&mut self.core.context, topic);
                }
            }
            Topic::Board(id) if !self.boards.contains_key(&id) => {}
            // The device read too slowly, and catches up from the logs.
            _ => self.subscriptions.renew(&mut self.core.context, topic),
        }
    }

    fn handle_refused(&mut self, topic: Topic, operation: Operation, refusal: Refusal) {
        let core = &mut self.core;
        core.context.agenda.touch(topic);
        let board = match topic {
            Topic::Board(id) => self.boards.get_mut(&id),
            _ => None,
        };
        if matches!((operation, &refusal), (Operation::Epoch | Operation::Subscribe, Refusal::Quota(_))) {
            let throttled = |board| Event::Throttled { board, refusal: refusal.clone() };
            core.context.events.extend(topic.board().map(throttled));
        }
        if refusal == Refusal::Gone && topic == Topic::Keys(core.membership.identity().user()) {
            core.membership.handle_directory_gone();
        }
        if let (Refusal::Embargoed { epoch }, Topic::Board(id)) = (&refusal, topic) {
            core.context.refusals.by_board.entry(id).or_insert_with(|| refusal.clone());
            core.membership.handle_relay_epoch(&mut core.context, id.group, Some(*epoch));
            self.outbox.touch_waiting(&mut core.context);
        }
        match (operation, board) {
            (Operation::Submit, _) => self.outbox.handle_refused(core, topic, refusal.clone()),
            (Operation::Resubscribe, _) => self.subscriptions.ask_one_by_one(&mut core.context),
            (Operation::Subscribe, board) => {
                board.map(Board::resync);
                let is_outsider =
                    |group| !matches!(core.standing(group), Standing::Writer | Standing::Reader);
                let is_expected =
                    matches!(refusal, Refusal::NotMember { .. }) && topic.group().is_none_or(is_outsider);
                self.subscriptions.handle_refused(&mut core.context, topic, &refusal, is_expected);
            }
            // Sent unasked: the relay is leaving out other relays' records.
            (Operation::Fetch, _) if refusal == Refusal::DiskFull => core.context.report(Trouble::Full),
            (Operation::Fetch, Some(board)) => board.handle_fetch_refused(core, &refusal),
            (Operation::Fetch, None) => {
                if let Topic::Board(id) = topic {
                    self.news.handle_refused(&mut core.context, id, &refusal);
                }
                if let (Refusal::Gone, Topic::Blob(id, blob)) = (&refusal, topic)
                    && is_only_being_checked(&core.context, id, blob)
                {
                    // Another snapshot has overtaken it. A relay that says so falsely could as well not have asked.
                    self.boards.get_mut(&id).into_iter().for_each(Board::cancel_fold);
                    core.context.errands.push_back(Errand::Discard(topic));
                } else if let Some(download) = self.downloads.get_mut(&topic) {
                    download.handle_refused(&mut core.context, &refusal);
                } else if let Some(mailbox) = self.mailboxes.get_mut(&topic) {
                    mailbox.handle_no_page(core, Some(&refusal));
                }
            }
            (Operation::AskNews, _) => topic
                .group()
                .into_iter()
                .for_each(|it| self.spaces.lists.handle_refused(&mut core.context, it, &refusal)),
            (Operation::AskWitnesses, Some(board)) => {
                board.handle_witnesses_refused(&mut core.context, &refusal)
            }
            (Operation::AskWitnesses, None) => {
                if let Some(mailbox) = self.mailboxes.get_mut(&topic) {
                    mailbox.witnesses.handle_refused(&mut core.context, &refusal);
                }
            }
            _ => {}
        }
        match (operation, topic, &refusal) {
            (Operation::Epoch | Operation::Lookup, ..) | (Operation::Subscribe, Topic::Board(_), _)
                if !matches!(refusal, Refusal::Purged { .. }) =>
            {
                core.membership.handle_refused(&mut core.context, topic, operation, refusal);
            }
            (_, Topic::Board(id), &Refusal::NotMember { epoch }) => {
                core.membership.handle_relay_epoch(&mut core.context, id.group, epoch);
            }
            (_, Topic::Board(id), &Refusal::ReadOnly { epoch })
            | (_, Topic::Board(id) | Topic::Blob(id, _), &Refusal::Purged { epoch }) => {
                core.membership.handle_relay_epoch(&mut core.context, id.group, Some(epoch));
            }
            _ => {}
        }
    }
}
