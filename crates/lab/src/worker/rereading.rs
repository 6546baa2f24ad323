//! A fresh device reads each board that has a violation, to tell what is late from what is lost.
//!
//! It starts from the recovery key of the group's creator, with the whole team offline. A device that was added would
//! get its adder's snapshot, and an author that was online would send again what the relays lack.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tessellate_sdk::Enrolment;

use super::device::{Device, Opening, Processors};
use super::team::Team;
use crate::check::{self, Fate};
use crate::history::{GroupHistory, Rereading};
use crate::network::access::Access;
use crate::plan::derive_seed;

/// An edit may lie at two relays that have yet to pass it on.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Team {
    /// `histories` has one for each of the team's groups.
    pub(super) async fn reread(&self, histories: &mut [GroupHistory]) {
        let mut by_creator = BTreeMap::<usize, Vec<_>>::new();
        for (index, history) in histories.iter_mut().enumerate() {
            if !check::check(history, &self.run.network).is_empty() {
                history.rereading = Some(Rereading::Failed("it ran out of time".into()));
                by_creator.entry(self.creator(index)).or_default().push((index, history));
            }
        }
        if by_creator.is_empty() {
            return;
        }
        for device in &self.devices {
            device.cut_off();
            device.leave();
        }
        // Thousands of sign-ins would hold up other teams' audits, which would then find violations of their own.
        self.run.clock.sleep_until(self.run.timeline.audited).await;
        let readings = by_creator.into_iter().map(|(creator, boards)| async move {
            let reader = &self.recover(creator).await;
            let readings = boards.into_iter().map(|(index, history)| async move {
                let outcome = match reader {
                    Ok(reader) => {
                        self.read(reader, index, history).await.map_err(|error| format!("{error:#}"))
                    }
                    Err(error) => Err(format!("{error:#}")),
                };
                if let (Err(cause), Some(Rereading::Failed(noted))) = (outcome, &mut history.rereading) {
                    *noted = cause;
                }
            });
            join_all(readings).await
        });
        self.run.clock.by(self.run.timeline.reread, join_all(readings)).await;
    }

    /// On a sound link, in another region than the team's first device.
    async fn recover(&self, user: usize) -> Result<Arc<Device>> {
        let (run, seed) = (&self.run, derive_seed(self.plan.seed, "rereading", user));
        let mut access = Access::new(run.network.clone(), run.clock.clone(), self.other_region(), seed);
        access.link_class = None;
        let key = self.devices[user].recovery_key.clone().context("a founder has a recovery key")?;
        run.enrolling.pass(Device::enrol(run, access, Enrolment::Recover(key), Processors::Ample)).await
    }

    /// Ends once the reader lacks nothing.
    async fn read(&self, reader: &Device, index: usize, history: &mut GroupHistory) -> Result<()> {
        let id = self.groups[index].id;
        // A device takes the seats for its open boards first.
        let board =
            reader.open(id, Opening { is_full: true, is_timed: false, is_writer: false, is_viewer: true })?;
        reader.client.group(id.group).joined().await?;
        loop {
            board.sync().await?;
            reader.recorder.note_held(id, &board.merged_edits()?);
            let rereading = Rereading::Synced(reader.recorder.with_seat(id, |seat| seat.clone()));
            let (fate, _) = check::fate(history, &rereading);
            history.rereading = Some(rereading);
            if fate == Fate::Late {
                return Ok(());
            }
            tokio::time::sleep(READ_AGAIN_AFTER).await;
        }
    }
}
