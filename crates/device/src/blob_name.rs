//! A blob's id is a hash of its content, so that not even its author can put other content under it.
//!
//! The chunks are the leaves of a Merkle tree, and each is sealed together with its path to the root. A reader can
//! therefore judge any one chunk by itself, in whichever order and from whichever log it comes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::merkle::{Proof, Tree};
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, DeviceId, Hash, StreamId, encode};

/// Relays see the id, and could otherwise test a guess at the content against it.
pub(crate) type Salt = [u8; 16];

/// What comes before a chunk's data in its plaintext.
#[derive(Serialize, Deserialize)]
struct Path {
    salt: Salt,
    siblings: Vec<Hash>,
}

/// The id of a blob with these chunks, and what to seal before each.
pub(crate) fn name(
    author: DeviceId,
    stream: StreamId,
    salt: Salt,
    chunks: impl Iterator<Item = Bytes>,
) -> (BlobId, Vec<Bytes>) {
    let tree = Tree::new(chunks.map(|data| leaf(&data)).collect());
    let path = |index| encode(&Path { salt, siblings: tree.prove(&[index]).siblings }).into();
    (id(author, stream, salt, tree.root()), (0..tree.leaves().len() as u16).map(path).collect())
}

/// The chunk's data, if it is what the blob's id stands for at that index.
pub(crate) fn proved_data<'a>(
    blob: BlobId,
    header: &Header,
    count: u64,
    plaintext: &'a [u8],
) -> Option<&'a [u8]> {
    let (Path { salt, siblings }, data) = decode_first(plaintext).ok()?;
    let leaves = vec![(header.sequence.try_into().ok()?, leaf(data))];
    let root = Proof { leaf_count: count.try_into().ok()?, leaves, siblings }.root()?;
    (id(header.author, header.stream, salt, root) == blob).then_some(data)
}

fn id(author: DeviceId, stream: StreamId, salt: Salt, root: Hash) -> BlobId {
    let hash = Hash::of("tessellate blob content", &(author, stream, salt, root));
    BlobId(*hash.0.first_chunk().expect("32 bytes"))
}

fn leaf(data: &[u8]) -> Hash {
    Hash::of_parts(&[b"c", data])
}
