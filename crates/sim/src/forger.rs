//! A writer that runs changed code. It seals and signs whatever it likes with its own device's keys.

use tessellate_device::{Connectivity, unseal};
use tessellate_storage::LogSpan;
use tessellate_wire::codec::decode_first;
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::limits::FRAGMENT_BYTES;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{BoardId, GroupId, RelayId, Rng, StreamId, Topic, encode};

use crate::checks::PLAINTEXT;
use crate::{Dev, Message, Packet, World};

/// A sealed record, as its author sees it.
#[derive(Clone)]
pub struct Unsealed {
    pub header: Header,
    pub count: u64,
    pub plaintext: Vec<u8>,
}

impl World {
    /// The writer's own sealed records of the topic that a running relay holds.
    pub fn unsealed_records(&mut self, writer: Dev, relay: RelayId, topic: Topic) -> Vec<Unsealed> {
        let (owner, author) = (self.federation().owner(relay, topic.shard()), self.device_id(writer));
        let (store, group) = (self.store(owner), topic.group().expect("only groups have sealed records"));
        let read = |span: &LogSpan| store.read(&topic, span.log, span.base.position, 1 << 30);
        let runs: Vec<_> = store.logs(&topic).iter().filter_map(read).collect();
        let records = runs.iter().flat_map(|run| run.records.iter());
        self.act(writer, |core| {
            let opened = records.filter_map(|record| {
                let Ok(Record::Authored(record)) = Record::parse(record) else { return None };
                let header = Some(record.header).filter(|header| header.author == author)?;
                let key =
                    core.with_membership(|groups, host| groups.content_key(host, group, header.epoch))?;
                let (count, _) = decode_first(record.body).ok()?;
                Some(Unsealed { header, count, plaintext: unseal(&topic, &record, &key)? })
            });
            opened.collect()
        })
    }

    /// Puts these on the writer's socket, past its outbox and the checks of what honest devices send.
    pub fn submit_forged(&mut self, writer: Dev, topic: Topic, records: &[Unsealed], rng: &mut Rng) {
        if self.device(writer).connectivity() != Connectivity::Offline {
            for record in self.forge(writer, topic, records, rng) {
                self.count_device_bytes(record.len());
                self.send_as(
                    writer,
                    Request::Submit { topic, records: Records::one(&record), resend: false, frees: None },
                );
            }
        }
    }

    /// Puts a request on the device's socket, if it has one, past its core.
    pub fn send_as(&mut self, device: Dev, request: Request) {
        if let Connectivity::Online { node, .. } | Connectivity::CutOff { node, .. } =
            self.device(device).connectivity()
        {
            let message = Message::ToRelay(ToRelay::Request(request));
            self.inject(Packet { from: device.into(), to: node.into(), message });
        }
    }

    /// Seals and signs them with the device's keys.
    pub fn forge(&mut self, writer: Dev, topic: Topic, records: &[Unsealed], rng: &mut Rng) -> Vec<Vec<u8>> {
        let group = topic.group().expect("only groups have sealed records");
        let signed: Vec<Vec<u8>> = self.act(writer, |core| {
            core.with_membership(|groups, host| {
                let sign = |Unsealed { header, count, plaintext }: &Unsealed| {
                    let key = groups.content_key(host, group, header.epoch)?;
                    let sealed = key.seal(&encode(&(topic, header, count)), plaintext, rng);
                    let body = [encode(count), sealed].concat();
                    Some(Record::author(&topic, *header, &body, &groups.identity().key))
                };
                records.iter().filter_map(sign).collect()
            })
        });
        signed.iter().for_each(|record| self.checks.secrecy.see_forged(group, topic, record));
        signed
    }

    /// Signs the update as the first edit of this stream, whatever else has been signed as that.
    pub fn sign_as_first(
        &mut self,
        writer: Dev,
        group: GroupId,
        stream: StreamId,
        update: &[u8],
        rng: &mut Rng,
    ) {
        const INLINE: u8 = 0;
        let (author, epoch) =
            (self.device_id(writer), self.group(writer, group).map_or(0, |info| info.epoch));
        let header = Header { kind: Kind::Edit, epoch, author, stream, sequence: 0 };
        let shown = &update[..update.len().min(256)];
        self.note(format_args!("FORGER {writer:?} signs {shown:?} as the first edit of {stream:?}"));
        let payloads = match update.len() > FRAGMENT_BYTES {
            true => tessellate_device::fragment_payloads(update, false),
            false => vec![encode(&(INLINE, update))],
        };
        let record =
            |(sequence, plaintext)| Unsealed { header: Header { sequence, ..header }, count: 1, plaintext };
        let records: Vec<Unsealed> = (0..).zip(payloads).map(record).collect();
        self.submit_forged(writer, Topic::Board(group.first_board()), &records, rng);
    }

    /// Uploads each of the writer's blobs that `source` holds again, with other words in it. It does so twice, since
    /// relays serve the longest log first. Returns how many blobs there were.
    pub fn swap_blobs(&mut self, writer: Dev, source: RelayId, group: GroupId, rng: &mut Rng) -> usize {
        let owner = self.federation().owner(source, group.shard());
        let mut topics = self.store(owner).topics(&group.0, 64);
        topics.retain(|topic| matches!(topic, Topic::Blob(BoardId { group: of, .. }, _) if *of == group));
        let swapped = topics.into_iter().filter(|topic| {
            let mut chunks = self.unsealed_records(writer, source, *topic);
            chunks.sort_by_key(|chunk| chunk.header.sequence);
            chunks.dedup_by_key(|chunk| chunk.header.sequence);
            for chunk in &mut chunks {
                chunk.header.epoch = self.group(writer, group).map_or(0, |info| info.epoch);
                change_words(&mut chunk.plaintext);
            }
            self.note(format_args!("FORGER {writer:?} swaps {} chunks of {topic:?}", chunks.len()));
            self.submit_forged(writer, *topic, &[&chunks[..], &chunks].concat(), rng);
            !chunks.is_empty()
        });
        swapped.count()
    }
}

/// Keeps every length, so that an update or a snapshot stays well formed.
fn change_words(plaintext: &mut [u8]) {
    for start in 0..plaintext.len() {
        if plaintext[start..].starts_with(PLAINTEXT.as_bytes()) {
            plaintext[start] = b'?';
        }
    }
}
