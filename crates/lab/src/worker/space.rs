//! A team whose boards all belong to one group.

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use tessellate_sdk::yrs::{GetString, ReadTxn, Text, WriteTxn};
use tessellate_wire::{BoardId, GroupId};

use super::device::step;
use super::team::{Team, TeamGroup};
use crate::plan::derive_seed;
use crate::time::{Micros, NEVER};

/// The text in which an idle board holds its own title.
const TITLE: &str = "title";

impl Team {
    /// Founders take turns at making the boards, so that each dismissal leaves some to be fenced.
    pub(super) async fn found_space(&mut self) -> Result<()> {
        let group = self.run.founding.pass(self.found_group(0)).await?;
        let busy = self.plan.groups.len();
        let boards = (0..busy + self.class().idle_groups).map(|index| self.make_board(group, index));
        let mut boards = try_join_all(boards.map(|making| self.run.founding.pass(making))).await?;
        self.idle_boards = boards.split_off(busy);
        let changes = Arc::default();
        for (index, id) in boards.into_iter().enumerate() {
            self.devices.iter().for_each(|device| device.recorder.share_seat(id));
            try_join_all((0..self.plan.founders).map(|device| self.open_at_start(index, id, device))).await?;
            self.groups.push(Arc::new(TeamGroup { id, changes: Arc::clone(&changes) }));
        }
        Ok(())
    }

    async fn make_board(&self, group: GroupId, index: usize) -> Result<BoardId> {
        let space = self.devices[index % self.plan.founders].client.group(group);
        let id = space.create_board(&title_of(index))?;
        if index >= self.plan.groups.len() {
            let board = space.board(id.key)?;
            board.edit(|transaction| {
                transaction.get_or_insert_text(TITLE).push(transaction, &title_of(index))
            })?;
        }
        step("saving a new board", space.flush()).await?;
        space.boards()?;
        Ok(id)
    }
}

/// A hire lists every board, and reads one that has lain idle. Its add was asked for at `asked`.
pub async fn look_around(team: Team, device: usize, asked: Micros) {
    let (hire, first) = (&team.devices[device], team.groups[0].id);
    let space = hire.client.group(first.group);
    if space.joined().await.is_err() {
        return;
    }
    hire.recorder.with_seat(first, |seat| seat.looks_around.push(asked..NEVER));
    let look = async {
        let mut listed = space.sync_boards().await?;
        listed.sort_unstable_by_key(|info| info.id);
        let mut made = team.groups.iter().map(|busy| &busy.id).chain(&team.idle_boards).enumerate();
        let is_unlisted = |(index, id): &(usize, &BoardId)| {
            !listed
                .binary_search_by_key(*id, |info| info.id)
                .is_ok_and(|at| listed[at].title == title_of(*index))
        };
        if let Some((index, _)) = made.find(is_unlisted) {
            return Ok(Some(format!("`{}` in its list", title_of(index))));
        }
        let nth = derive_seed(team.plan.seed, "idle board", asked as usize) as usize % team.idle_boards.len();
        let (board, title) = (space.board(team.idle_boards[nth].key)?, title_of(team.groups.len() + nth));
        board.sync().await?;
        let text = board.read(|transaction| Some(transaction.get_text(TITLE)?.get_string(transaction)))?;
        anyhow::Ok((text.as_ref() != Some(&title)).then(|| format!("the text of `{title}`")))
    };
    let outcome = look.await;
    hire.recorder.with_seat(first, |seat| {
        seat.looks_around.retain(|span| span.start != asked);
        // It fails only for a hire that has been dismissed meanwhile.
        if let Ok(lacking) = outcome {
            seat.looks_around.push(asked..team.run.clock.now());
            seat.lacked_in_space.extend(lacking);
        }
    });
}

fn title_of(index: usize) -> String {
    format!("Board {index}")
}
