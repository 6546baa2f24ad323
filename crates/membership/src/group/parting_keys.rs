//! Handing back the keys that a reset has skipped, when their holder has lost its seat before it could share them.
//!
//! Only members can add to a group's history, so the former member mails them its key links. Those open only with a key
//! of the group's, and each key is checked against its hash, so it does not matter who writes or reads the mail.

use std::cmp::Reverse;

use tessellate_group::{KeyLink, MAX_SHARED_LINKS, Mail};
use tessellate_wire::Topic;

use super::{Context, Group};
use crate::Status;
use crate::account::sign_mail;

/// One that is online again is enough. In a larger group some member has the keys anyway.
const MAX_RECIPIENTS: usize = 32;

impl Group {
    /// Writes to the users who were left when the device lost its seat, admins first.
    pub(super) fn mail_skipped_keys(&mut self, context: &mut Context) {
        let (group, is_removed) = (self.id(), self.info().status == Status::Removed);
        let Some(member) = self.replica.as_ref().map(|held| &held.member).filter(|_| is_removed) else {
            return;
        };
        let links = member.skipped_links();
        if links.is_empty() {
            return;
        }
        let (mail, mut users) = (Mail::SkippedKeys(group, links), Vec::from_iter(member.roster().users()));
        users.sort_by_key(|(_, role)| Reverse(*role));
        for (user, _) in users.into_iter().take(MAX_RECIPIENTS) {
            let record = sign_mail(context.host, context.account.identity(), Topic::Inbox(user), &mail);
            context.changes.post(context.host, Topic::Inbox(user), record, None);
        }
    }

    /// Mail is read once, so the links are stored until the device has reached their epoch.
    pub fn handle_skipped_keys(&mut self, context: &mut Context, mut links: Vec<KeyLink>) {
        links.truncate(MAX_SHARED_LINKS);
        let waiting = &mut self.summary_mut().mailed_links;
        links.retain(|link| !waiting.contains(link));
        waiting.extend(links);
        self.open_mailed_links(context);
        let waiting = &mut self.summary.mailed_links;
        waiting.drain(..waiting.len().saturating_sub(MAX_SHARED_LINKS));
    }

    pub(super) fn open_mailed_links(&mut self, context: &mut Context) {
        if self.summary.mailed_links.is_empty() {
            return;
        }
        self.load(context.host, context.account);
        let (Some(replica), links) = (&mut self.replica, &mut self.summary.mailed_links) else { return };
        let count = links.len();
        let has_learnt = replica.member.open_links(links);
        self.is_summary_stored &= links.len() == count;
        if has_learnt {
            replica.note_new_secrets();
            self.review();
            // This device may have lost its seat meanwhile too.
            self.mail_skipped_keys(context);
        }
    }
}
