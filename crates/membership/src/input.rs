//! What the device passes on from its relay.

use tessellate_group::{Directory, Mail};
use tessellate_wire::device::Operation;
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::listing::Listing;
use tessellate_wire::record::Record;
use tessellate_wire::{BoardId, GroupId, Hash, Refusal, RelayId, Shards, Topic};

use super::group::Group;
use super::{Asked, Event, Host, Membership, Refused, Shared};
use crate::question::Answer;

impl Membership {
    /// A session has started or restarted, and the host has sent its subscriptions.
    pub fn handle_connected(&mut self, host: &mut impl Host, shards: &Shards) {
        let is_void = |topic: &Topic| shards.contains(&topic.shard().0);
        self.groups
            .touch_where(|group| is_void(&Topic::of_group(group.id())))
            .for_each(Group::handle_connected);
        let mail @ [keys, _] = [self.shared.account.keys_topic(), Topic::Inbox(self.identity().user())];
        self.shared.stale.retain(|topic| !is_void(topic));
        self.shared.stale.extend(mail.into_iter().filter(is_void));
        self.shared.lookups.handle_connected(host, shards);
        if is_void(&keys) {
            self.has_own_relays_directory = false;
            self.shared.account.confirming.handle_connected();
        }
    }

    pub fn handle_reply(&mut self, host: &mut impl Host, group: GroupId, reply: EpochReply) {
        if let Some(group) = self.groups.touch(group) {
            group.handle_reply(&mut self.shared.with(host), reply);
        }
    }

    pub fn handle_listing(&mut self, host: &mut impl Host, mut listing: Listing) {
        let user = listing.signed.statement.user;
        for endorsement in std::mem::take(&mut listing.endorsements) {
            self.handle_endorsement(host, endorsement);
        }
        let account = &self.shared.account;
        if user == account.identity().user() && account.confirming.awaits_a_new_key(&account.directory) {
            listing
                .records
                .iter()
                .for_each(|record| self.watch_directory(|shared| shared.account.learn(host, record)));
        }
        let Some((groups, directory)) = self.shared.lookups.handle_listing(host, &listing) else { return };
        for group in groups {
            let (Some(group), context) = (self.groups.touch(group), &mut self.shared.with(host)) else {
                continue;
            };
            match &directory {
                Some(directory) => group.handle_directory(context, user, directory.clone()),
                None => group.vet(context, user, &Directory::new(user)),
            }
        }
        // The device's own relay may have kept some of it back.
        for record in directory.filter(|_| user == self.identity().user()).iter().flat_map(Directory::records)
        {
            self.watch_directory(|shared| shared.account.learn(host, &record));
        }
    }

    /// An encoded record of a followed topic, unchecked. Repeats are fine.
    pub fn handle_mail(&mut self, host: &mut impl Host, topic: Topic, record: &[u8]) {
        let user = self.identity().user();
        if topic == self.shared.account.keys_topic() {
            self.shared.account.handing_back.handle_read(Record::digest(&topic, record));
            self.watch_directory(|shared| shared.account.learn(host, record));
        } else if let Some(group) = Mail::in_record(record).and_then(|mail| mail.invites(&[])) {
            self.handle_invitation(host, group);
        } else if let Some(Mail::SkippedKeys(group, links)) = Mail::in_record(record) {
            // A new device may read this before the invitation.
            if self.groups.get(group).is_none() {
                self.handle_invitation(host, group);
            }
            self.groups.touch_or_add(group).handle_skipped_keys(&mut self.shared.with(host), links);
        } else if self.shared.account.labels.learn(host, user, record) {
            self.shared.events.push_back(Event::Devices);
        }
    }

    /// An invitation only says where to look, so it does not matter who wrote it.
    pub fn handle_invitation(&mut self, host: &mut impl Host, group: GroupId) {
        let unix_s = host.date().unwrap_or(u64::MAX);
        self.groups.invite(host, group, unix_s);
    }

    pub fn handle_directory_caught_up(&mut self) {
        self.has_own_relays_directory = true;
    }

    /// The device has all that a majority of relays held of a followed topic.
    pub fn handle_mail_read(&mut self, topic: Topic) {
        if self.shared.stale.extract_if(.., |stale| *stale == topic).count() > 0
            && self.shared.stale.is_empty()
        {
            self.groups.touch_where(Group::is_seating_devices).for_each(drop);
        }
        let was_unread = self.shared.unread.contains(&topic);
        self.shared.unread.retain(|unread| *unread != topic);
        if was_unread && self.shared.unread.is_empty() {
            self.groups.touch_where(|group| !group.is_seated()).for_each(drop);
        }
    }

    /// A posted record is saved, or was refused and dropped. The host retries refusals that pass with time.
    pub fn handle_posted(
        &mut self,
        host: &mut impl Host,
        topic: Topic,
        digest: Hash,
        result: Result<(), Refusal>,
    ) {
        // Relays erase a directory only once they have saved its end.
        let result = if result == Err(Refusal::Gone) && self.has_ended() { Ok(()) } else { result };
        if topic == self.shared.account.keys_topic() {
            if result.is_ok() {
                self.handle_directory_saved(digest);
            }
            if let Err(refusal) = &result {
                self.was_mail_refused = *refusal != Refusal::BadCredential;
                if self.shared.account.directory.withdraw_code(digest) {
                    self.shared.changes.report_refused(
                        host,
                        None,
                        Asked::LinkDevice,
                        Refused(refusal.to_string()),
                    );
                }
                self.shared.account.withdraw(host, digest);
                self.shared.events.push_back(Event::Devices);
            }
            self.groups.touch_where(Group::is_revoking).for_each(drop);
        }
        if self.shared.account.labels.handle_posted(digest)
            && let Err(refusal) = &result
            && !self.is_revoked()
        {
            self.shared.changes.report_refused(host, None, Asked::RenameDevice, Refused(refusal.to_string()));
            self.shared.events.push_back(Event::Devices);
        }
        if let Topic::Lifts(group) = topic {
            self.resume_wishes(group);
        }
        let Topic::Intents(group) = topic else {
            return self.shared.events.extend(self.shared.changes.handle_posted(host, digest, result));
        };
        if let Some(group) = self.groups.touch(group) {
            group.handle_posted(&mut self.shared.with(host), digest, result);
        }
    }

    /// Every refusal of an `Epoch`, a `Lookup`, or a `Subscribe` to a board.
    pub fn handle_refused(
        &mut self,
        host: &mut impl Host,
        topic: Topic,
        operation: Operation,
        refusal: Refusal,
    ) {
        if (topic, operation) == (self.shared.account.keys_topic(), Operation::Lookup)
            && matches!(refusal, Refusal::TooLarge { .. })
        {
            self.unsent.values_mut().for_each(|unsent| unsent.is_lookup_refused = true);
            self.shared.account.handing_back.give_up();
        }
        // Whatever else was refused is asked again when its answer is late.
        if let (Topic::Board(BoardId { group, .. }), Operation::Subscribe, Refusal::NotMember { epoch }) =
            (topic, operation, refusal)
        {
            self.handle_relay_epoch(host, group, epoch);
        }
    }

    /// The device's own relay holds this epoch and no newer, by its `Heads` or a refusal.
    pub fn handle_relay_epoch(&mut self, host: &mut impl Host, group: GroupId, epoch: Option<u64>) {
        if let Some(group) = self.groups.touch(group) {
            group.handle_relay_epoch(&mut self.shared.with(host), epoch);
        }
    }

    pub fn handle_answer(&mut self, host: &mut impl Host, answer: &Answer) {
        if let Topic::Board(BoardId { group, .. }) = answer.holds.topic
            && (self.groups.get(group).is_some_and(Group::awaits_witnesses)
                || self.shared.offboardings.involve(group)
                || self.shared.followings.involve(group))
            && let Some(group) = self.groups.touch(group)
        {
            group.count_witnesses(host);
        }
    }

    /// A relay, or else a record, says that at least this epoch exists. Cheap if it is not news.
    pub fn handle_epoch_heard(
        &mut self,
        host: &mut impl Host,
        group: GroupId,
        epoch: u64,
        from: Option<RelayId>,
    ) {
        if self.group(group).is_some_and(|info| info.epoch < epoch)
            && let Some(group) = self.groups.touch(group)
        {
            group.note_rumour(host.clock().now, from, epoch);
        }
    }

    /// Follows up on a change to the user's directory. `change` says whether it made one.
    pub(super) fn watch_directory(&mut self, change: impl FnOnce(&mut Shared) -> bool) {
        let directory = &self.shared.account.directory;
        let (holders, revocations) = (directory.holders().count(), directory.revocations());
        if !change(&mut self.shared) {
            return;
        }
        let directory = &self.shared.account.directory;
        let has_revoked = directory.revocations() != revocations;
        if has_revoked || directory.holders().count() != holders {
            self.shared.events.push_back(Event::Devices);
        }
        if has_revoked {
            // A device that is letting itself in must notice too.
            self.groups.touch_where(|_| true).for_each(Group::review);
        }
        self.report_standing();
    }
}
