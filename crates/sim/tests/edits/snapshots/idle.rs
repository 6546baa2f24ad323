//! A board that nobody edits gets no snapshots, also in a full group.

use std::time::Duration;

use tessellate_wire::limits::MAX_RELEASES;

use super::notices_from;
use crate::space::{attach, with_quota};
use crate::team;

#[test]
fn an_old_board_in_a_full_group_comes_to_rest() {
    let mut world = with_quota(2_000_000);
    world.device_config.makes_versions = false;
    let (writers @ [ann, ..], group) = team::<4>(&mut world);
    let board = group.first_board();
    for _ in 0..=MAX_RELEASES / 100 {
        let blobs = Vec::from_iter(
            (0..100).map(|_| world.act(ann, |core| core.add_attachment(board, &[7])).unwrap()),
        );
        world.run_until("they are saved", |world| !world.device(ann).has_unsaved_work());
        blobs
            .into_iter()
            .for_each(|blob| _ = world.act(ann, |core| core.remove_attachment(board, blob)).unwrap());
    }
    world.run_for(Duration::from_secs(1800));
    attach(&mut world, ann, group, 1_700_000);
    for key in 0..10 {
        world.set(ann, group, &key.to_string(), &crate::unsafe_work::noise(40_000));
        world.run_for(Duration::from_secs(2));
    }
    world.run_for(Duration::from_secs(600));
    let notices = world.meter_or_none(move |packet| writers.iter().map(|it| notices_from(*it)(packet)).sum());
    world.run_for(Duration::from_secs(600));
    assert_eq!(notices.get(), 0, "idle writers go on making snapshots");
}
