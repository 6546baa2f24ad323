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

/// A prime, so that no single wrong digit keeps an id's remainder. An id takes this many hashes to find.
const CHECK_MODULUS: u32 = 1021;

/// All that a blob's id stands for, besides its content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Name {
    pub author: DeviceId,
    pub stream: StreamId,
    /// Relays see the id, and could otherwise test a guess at the content against it.
    pub salt: [u8; 16],
}

/// What comes before a chunk's data in its plaintext. If another device sends it, the author's id comes before this.
#[derive(Serialize, Deserialize)]
struct Path {
    salt: [u8; 16],
    siblings: Vec<Hash>,
}

impl Name {
    /// With the next salt that gives an attachment of this content an id that [passes the check](passes_check).
    pub fn checked(mut self, root: Hash) -> Name {
        while !passes_check(self.id(root)) {
            self.salt = u128::from_le_bytes(self.salt).wrapping_add(1).to_le_bytes();
        }
        self
    }

    pub fn path(&self, sender: DeviceId, tree: &Tree, index: u64) -> Bytes {
        let author = if sender == self.author { Vec::new() } else { encode(&self.author) };
        let path = encode(&Path { salt: self.salt, siblings: tree.prove(&[index as u16]).siblings });
        [author, path].concat().into()
    }

    pub fn id(&self, root: Hash) -> BlobId {
        BlobId::of(
            Hash::of("tessellate blob content", &(self.author, self.stream, self.salt, root)),
            self.stream,
        )
    }
}

/// The blob's name and the chunk's data, if that is what the blob's id stands for at that index.
pub fn proved_data<'a>(
    blob: BlobId,
    header: &Header,
    count: u64,
    plaintext: &'a [u8],
) -> Option<(Name, &'a [u8])> {
    let prove = |(author, rest): (DeviceId, &'a [u8])| {
        let (Path { salt, siblings }, data) = decode_first(rest).ok()?;
        let leaves = vec![(header.sequence.try_into().ok()?, leaf(data))];
        let root = Proof { leaf_count: count.try_into().ok()?, leaves, siblings }.root()?;
        let name = Name { author, stream: header.stream, salt };
        name.id(root).bytes().starts_with(blob.bytes()).then_some((name, data))
    };
    prove((header.author, plaintext)).or_else(|| prove(decode_first(plaintext).ok()?))
}

/// True of every attachment's id that release 0.7 or a later one has made, and of few others.
pub fn passes_check(blob: BlobId) -> bool {
    blob.bytes().iter().fold(0, |rest, byte| (rest << 8 | u32::from(*byte)) % CHECK_MODULUS) == 1
}

pub fn leaf(data: &[u8]) -> Hash {
    Hash::of_parts(&[b"c", data])
}
