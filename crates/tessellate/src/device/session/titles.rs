//! Only the sync of a group's index finds out whether relays have lost titles, and no board's command opens that.

use futures_util::FutureExt;
use futures_util::future::join_all;
use tessellate_sdk::{Group, Status};

use super::Session;

impl Session {
    /// No work is known to wait for it, so an index that cannot be synced fails nothing.
    pub(super) async fn sync_titles(&self) -> anyhow::Result<()> {
        let sync = async |group: Group| match group.holds_titles()? {
            true => group.sync_boards().await.map(drop),
            false => Ok(()),
        };
        let groups = self.client.groups()?.into_iter().filter(|info| info.status == Status::Member);
        let all = join_all(groups.map(|info| sync(self.client.group(info.group))));
        self.wait_until(self.halfway(), all.map(Ok)).await.map(drop)
    }
}
