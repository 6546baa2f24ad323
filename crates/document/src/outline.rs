//! Which ids a Yjs update inserts and refers to, and whether members take it at all.

pub use super::ids::Ids;
use super::reader::{Piece, Reader};
use super::{BadUpdate, MAX_DEPTH};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Inserts(Ids),
    /// A neighbour, a parent, or something that it deletes.
    RefersTo(Ids),
    KeepsHistory,
    Catalogue,
}

pub fn check(update: &[u8]) -> Result<(), BadUpdate> {
    outline(update, |_| {})
}

/// The offset at which each client's blocks end, as far as the update is well formed.
pub fn client_ends(update: &[u8]) -> Vec<usize> {
    let mut ends = Vec::new();
    _ = Reader::new(update).skip_clients(|left| ends.push(update.len() - left));
    ends
}

pub fn outline(update: &[u8], mut visit: impl FnMut(Part)) -> Result<(), BadUpdate> {
    let (mut reader, mut run) = (Reader::new(update), None::<Ids>);
    reader.update(|piece| {
        let goes_on = |run: &Ids| {
            matches!(&piece, Piece::Block(block) if (block.ids.client, block.ids.start) == (run.client, run.end))
        };
        run.take_if(|run| !goes_on(run)).into_iter().for_each(|run| visit(Part::Inserts(run)));
        match piece {
            Piece::Block(block) => {
                block.references().for_each(|id| visit(Part::RefersTo(id.into())));
                run.get_or_insert(block.ids).end = block.ids.end;
            }
            Piece::Deletion(ids) => visit(Part::RefersTo(ids)),
            Piece::History(_) => visit(Part::KeepsHistory),
            Piece::Catalogue(_) => visit(Part::Catalogue),
        }
    })?;
    run.into_iter().for_each(|run| visit(Part::Inserts(run)));
    if reader.depth > MAX_DEPTH {
        return Err(BadUpdate(format!("a value is nested more than {MAX_DEPTH} deep")));
    }
    Ok(())
}

/// Whether the update deletes or overwrites anything.
pub fn deletes(update: &[u8]) -> bool {
    let mut deletes = false;
    _ = Reader::new(update).update(|piece| deletes |= matches!(piece, Piece::Deletion(_)));
    deletes
}

/// The update without the mark by which an export says that its board keeps history.
pub fn without_history_mark(update: &[u8]) -> Result<&[u8], BadUpdate> {
    let mut reader = Reader::new(update);
    reader.content_of_update(drop)?;
    Ok(&update[..update.len() - reader.rest.len()])
}

/// Also refuses bytes after the update. Yjs ignores those, but in a file they are data that would be lost.
pub fn check_alone(update: &[u8]) -> Result<(), BadUpdate> {
    check(update)?;
    let mut reader = Reader::new(update);
    reader.update(drop)?;
    match reader.rest.len() {
        0 => Ok(()),
        surplus => Err(BadUpdate(format!("{surplus} bytes follow its end"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ARRAY: u8 = 117;
    const MAP: u8 = 118;

    /// One writer's one item: a value in the root map "m", under the key "k".
    fn update_with(value: &[u8]) -> Vec<u8> {
        [&[1, 1, 7, 0, 0x28, 1, 1, b'm', 1, b'k', 1], value, &[0]].concat()
    }

    #[test]
    fn deep_values_are_refused_before_they_overflow_the_stack() {
        let nested = |depth| update_with(&[[ARRAY, 1].repeat(depth), vec![126]].concat());
        assert!(check(&nested(MAX_DEPTH)).is_ok());
        assert!(check(&nested(MAX_DEPTH + 1)).is_err());
        assert!(check(&nested(30_000)).is_err());
    }

    #[test]
    fn a_count_with_nothing_behind_it_is_refused() {
        assert!(check(&update_with(&[MAP, 1, 1, b'x', 126])).is_ok());
        assert!(check(&update_with(&[MAP, 255, 255, 255, 255, 1])).is_err());
        assert!(check(&update_with(&[MAP, 255, 255, 255, 255, 255, 255, 255, 1])).is_err());
        assert!(check(&[241, 255, 255, 255, 1, 255, 1, 255, 31, 3]).is_err());
    }

    #[test]
    fn neighbours_parents_and_deletions_are_what_an_update_refers_to() {
        let between = [0xc4, 1, 5, 2, 6, 3, b'a', 0xc3, 0xb6];
        let inside = [0x28, 0, 3, 7, 1, b'k', 1, 126];
        let update = [&[1, 2, 9, 10][..], &between, &inside, &[1, 4, 1, 20, 3]].concat();
        let mut parts = Vec::new();
        outline(&update, |part| parts.push(part)).unwrap();
        let ids = |client, start, end| Ids { client, start, end };
        let [left, right, parent, deleted] =
            [ids(1, 5, 6), ids(2, 6, 7), ids(3, 7, 8), ids(4, 20, 23)].map(Part::RefersTo);
        assert_eq!(parts, [left, right, parent, Part::Inserts(ids(9, 10, 13)), deleted]);
    }
}
