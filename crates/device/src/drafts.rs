//! Attachments that the app hands over in pieces, of which little is ever in memory.
//!
//! A blob's id is known only with its last byte. So its chunks are stored under a random id, as a *draft*, and stay there.
//! The blob's row in [`Table::Draft`] names its draft, and an unfinished draft's names itself. A numbered row has the
//! chunks' hashes, until the last chunk has entered the outbox.

use rand::RngExt;
use tessellate_wire::merkle::Tree;
use tessellate_wire::{BlobId, BoardId, GroupId, Hash, Map, Topic};

use crate::blob::{self, FULL_CHUNKS_FROM_BYTES};
use crate::blob_name::{Name, leaf};
use crate::context::{Context, Core};
use crate::outbox::{Cargo, Outbox};
use crate::rows::{Rows, Table};
use crate::sealing::PLAINTEXT_BYTES;
use crate::{Error, Store};

/// A store that has to load chunks is asked for this many at once.
const HASHED_TOGETHER: usize = 64;

#[derive(Default)]
pub(crate) struct Drafts {
    unfinished: Map<Topic, Draft>,
    counts: Map<BoardId, usize>,
    /// By blob, while some of its chunks have yet to enter the outbox.
    trees: Map<Topic, (Name, Tree)>,
    /// By blob: the hashes of the chunks so far, of an attachment that is about to be uploaded again.
    rehashed: Map<Topic, Vec<Hash>>,
}

#[derive(Default)]
struct Draft {
    /// Of the chunks that are stored.
    leaves: Vec<Hash>,
    rest: Vec<u8>,
}

impl Drafts {
    /// Erases those that the last run left unfinished.
    pub fn load<S: Store>(rows: &mut Rows<S>) -> Drafts {
        for key in rows.keys(&Table::Draft.key()) {
            if let Some(topic @ Topic::Blob(_, id)) = Topic::from_key(&key[1..])
                && rows.get(&Table::Draft.of_topic(topic)) == Some(id)
            {
                blob::delete(rows, topic);
            }
        }
        Drafts::default()
    }

    pub fn begin<S: Store>(&mut self, context: &mut Context<S>, board: BoardId) -> BlobId {
        let id = BlobId::Long(context.rng.random());
        context.rows.put(Table::Draft.of_topic(Topic::Blob(board, id)), &id);
        self.unfinished.insert(Topic::Blob(board, id), Draft::default());
        *self.counts.entry(board).or_default() += 1;
        id
    }

    pub fn bytes_of(&self, draft: Topic) -> Result<usize, Error> {
        let draft = self.unfinished.get(&draft).ok_or(Error::Interrupted)?;
        Ok(draft.leaves.len() * PLAINTEXT_BYTES + draft.rest.len())
    }

    pub fn extend<S: Store>(&mut self, rows: &mut Rows<S>, topic: Topic, bytes: &[u8]) {
        let Some(draft) = self.unfinished.get_mut(&topic) else { return };
        draft.rest.extend_from_slice(bytes);
        if !draft.leaves.is_empty() || draft.rest.len() >= FULL_CHUNKS_FROM_BYTES {
            draft.store(rows, topic, draft.rest.len() / PLAINTEXT_BYTES * PLAINTEXT_BYTES);
        }
    }

    /// Starts the upload, and returns the attachment's id.
    pub fn finish<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        board: BoardId,
        id: BlobId,
    ) -> Result<BlobId, Error> {
        let mut draft = self.take(Topic::Blob(board, id)).ok_or(Error::Interrupted)?;
        let context = &mut core.context;
        context.rows.delete(Table::Draft.of_topic(Topic::Blob(board, id)));
        if draft.leaves.is_empty() {
            return Ok(outbox.push_attachment(core, board, &draft.rest.into()));
        }
        draft.store(&mut context.rows, Topic::Blob(board, id), draft.rest.len());
        let name = Name { author: core.id, stream: context.new_stream(), salt: context.rng.random() };
        let tree = Tree::new(draft.leaves);
        let name = name.checked(tree.root());
        let blob = name.id(tree.root());
        let topic = Topic::Blob(board, blob);
        context.rows.put(Table::Draft.of_topic(topic), &id);
        blob::mark_whole(&mut context.rows, topic, tree.leaves().len(), Some(name));
        self.upload(core, outbox, topic, name, tree);
        Ok(blob)
    }

    /// Uploads a stored attachment that relays have lost, whoever added it. Returns false while the store loads it.
    pub fn upload_again<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        board: BoardId,
        blob: BlobId,
    ) -> bool {
        let (topic, rows) = (Topic::Blob(board, blob), &mut core.context.rows);
        let mut leaves = self.rehashed.remove(&topic).unwrap_or_default();
        let Some((count, name)) = blob::name_of(rows, topic).filter(|_| !outbox.is_uploading(board, blob))
        else {
            return true;
        };
        while (leaves.len() as u64) < count {
            let keys = Vec::from_iter(
                (leaves.len() as u64..count)
                    .take(HASHED_TOGETHER)
                    .map(|index| blob::chunk_key(rows, topic, index)),
            );
            if keys.iter().filter(|key| !rows.is_at_hand(key)).count() > 0 {
                self.rehashed.insert(topic, leaves);
                return false;
            }
            for key in keys {
                let Some(data) = rows.get_bytes(&key) else {
                    // It is damaged, and another member may have it.
                    blob::delete(rows, topic);
                    return true;
                };
                leaves.push(leaf(&data));
            }
        }
        let tree = Tree::new(leaves);
        if name.id(tree.root()).bytes().starts_with(blob.bytes()) {
            core.unlist_attachment(topic);
            self.upload(core, outbox, topic, name, tree);
        }
        true
    }

    fn upload<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        topic: Topic,
        name: Name,
        tree: Tree,
    ) {
        let first = cargo(core, &name, &tree, 0);
        outbox.push(&mut core.context, topic, first);
        if tree.leaves().len() > 1 {
            core.context.rows.put(Table::Draft.numbered(topic, 0), &(name, tree.leaves()));
            self.trees.insert(topic, (name, tree));
        }
    }

    pub fn abandon<S: Store>(&mut self, rows: &mut Rows<S>, draft: Topic) {
        if self.take(draft).is_some() {
            blob::delete(rows, draft);
        }
    }

    /// The group's rows have been erased.
    pub fn forget(&mut self, group: GroupId) {
        self.unfinished.retain(|topic, _| topic.group() != Some(group));
        self.counts.retain(|board, _| board.group != group);
    }

    /// Those of the unfinished ones.
    pub fn topics(&self) -> impl Iterator<Item = Topic> {
        self.unfinished.keys().copied()
    }

    /// Of the unfinished ones.
    pub fn count_on(&self, board: BoardId) -> usize {
        self.counts.get(&board).copied().unwrap_or(0)
    }

    fn take(&mut self, draft: Topic) -> Option<Draft> {
        let (taken, board) = (self.unfinished.remove(&draft)?, draft.board()?);
        *self.counts.get_mut(&board)? -= 1;
        if self.count_on(board) == 0 {
            self.counts.remove(&board);
        }
        Some(taken)
    }

    /// The boards with unfinished ones.
    pub fn boards(&self) -> impl Iterator<Item = BoardId> {
        self.counts.keys().copied()
    }

    /// Call it before the outbox attends to a blob, which it takes for saved once all the chunks that it has are.
    pub fn feed<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, topic: Topic) {
        let (wanted, rows) = (outbox.wanted_chunks(topic), &mut core.context.rows);
        if wanted.is_empty() {
            self.trees.retain(|topic, _| outbox.has_entries(*topic));
            return;
        }
        let key = Table::Draft.numbered(topic, 0);
        let stored = || rows.get(&key).map(|(name, leaves)| (name, Tree::new(leaves)));
        let Some((name, tree)) = self.trees.remove(&topic).or_else(stored) else {
            // Otherwise it has been removed.
            if blob::is_stored(rows, topic) {
                rows.report_damage();
            }
            return;
        };
        for index in wanted.clone() {
            let chunk = cargo(core, &name, &tree, index);
            outbox.push(&mut core.context, topic, chunk);
        }
        if wanted.end < tree.leaves().len() as u64 {
            self.trees.insert(topic, (name, tree));
        } else {
            core.context.rows.delete(key);
        }
    }
}

impl Draft {
    fn store<S: Store>(&mut self, rows: &mut Rows<S>, topic: Topic, bytes: usize) {
        for data in self.rest[..bytes].chunks(PLAINTEXT_BYTES) {
            rows.put_bytes(Table::Chunk.numbered(topic, self.leaves.len() as u64), data.into());
            self.leaves.push(leaf(data));
        }
        self.rest.drain(..bytes);
    }
}

fn cargo<S>(core: &Core<S>, name: &Name, tree: &Tree, index: u64) -> Cargo {
    let (count, path) = (tree.leaves().len() as u64, name.path(core.id, tree, index));
    Cargo::Chunk { stream: name.stream, index, count, data: Default::default(), path }
}
