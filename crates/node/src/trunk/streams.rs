//! Frames on QUIC streams. A stream is one byte that names its channel, then frames with their lengths.
//!
//! An ordered channel keeps one stream. The others open one each turn, so a lost packet holds up only
//! the frames of its own turn.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tessellate_wire::peer::Lane;

pub const MAX_STREAMS: u32 = 2_048;
/// Leaves the rest of [`MAX_STREAMS`] to the other channels, however slow the link.
const STREAMS_PER_CHANNEL: usize = 640;
/// Queued or unacknowledged in one channel.
const CHANNEL_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// Held in frames that have only partly arrived.
const PARTIAL_BYTES: usize = CHANNELS * CHANNEL_BYTES;
/// A stream takes no further frame once it has this much.
const STREAM_BYTES: usize = 64 << 10;
const SPARE_BYTES: usize = 512 << 10;
const CHANNELS: usize = 5;
const BULK: Channel = Channel::Lane(Lane::Bulk);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    /// The trunk's own messages.
    Link,
    Lane(Lane),
}

#[derive(Default)]
pub struct Writer {
    queues: [Queue; CHANNELS],
    /// The channel and size of each finished stream, until the peer has all of it.
    unacknowledged: HashMap<StreamId, (Channel, usize)>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Bytes>,
    stream: Option<StreamId>,
    /// What is left to write of the frames that were last taken for `stream`, and how large they were.
    chunks: Vec<Bytes>,
    taken_bytes: usize,
    streams: usize,
    bytes: usize,
}

#[derive(Default)]
pub struct Reader {
    /// The channel's byte and the start of a frame, for each stream that is under way.
    partial: HashMap<StreamId, Vec<u8>>,
    partial_bytes: usize,
    /// The last stream's buffer, which the processor's cache may still hold.
    spare: Vec<u8>,
}

impl Channel {
    /// In order of priority.
    const ALL: [Channel; CHANNELS] = [
        Channel::Link,
        Channel::Lane(Lane::Control),
        Channel::Lane(Lane::Live),
        Channel::Lane(Lane::Sessions),
        Channel::Lane(Lane::Bulk),
    ];

    pub fn is_ordered(self) -> bool {
        matches!(self, Channel::Link | Channel::Lane(Lane::Sessions))
    }

    /// Within a channel the older stream goes first. Streams of one priority would take turns, and all end late.
    fn priority(self, stream: StreamId) -> i32 {
        const PLACES: u64 = 1 << 28;
        -((self.index() as u64 * PLACES + stream.index() % PLACES) as i32)
    }

    fn index(self) -> usize {
        Self::ALL.iter().position(|channel| *channel == self).expect("every channel is listed")
    }
}

impl Writer {
    /// Whether there was room.
    #[must_use]
    pub fn push(&mut self, channel: Channel, frame: Bytes) -> bool {
        let queue = &mut self.queues[channel.index()];
        let has_room = frame.len() <= MAX_FRAME_BYTES && queue.bytes + frame.len() <= CHANNEL_BYTES;
        if has_room {
            queue.bytes += frame.len();
            queue.frames.push_back(frame);
        }
        has_room
    }

    /// Queued or unacknowledged.
    pub fn held_bytes(&self, channel: Channel) -> usize {
        self.queues[channel.index()].bytes
    }

    pub fn handle_acknowledged(&mut self, stream: StreamId) {
        if let Some((channel, bytes)) = self.unacknowledged.remove(&stream) {
            self.queues[channel.index()].bytes -= bytes;
            self.queues[channel.index()].streams -= 1;
        }
    }

    pub fn has_unwritten_bulk(&self) -> bool {
        let queue = &self.queues[BULK.index()];
        !queue.frames.is_empty() || !queue.chunks.is_empty()
    }

    /// Hands the connection all that it will take, but at most so many bytes of the live and bulk lanes.
    pub fn flush(
        &mut self,
        connection: &mut Connection,
        live_bytes: usize,
        bulk_bytes: usize,
    ) -> Result<(), &'static str> {
        const STOPPED: &str = "you stopped a stream";
        for (channel, queue) in Channel::ALL.into_iter().zip(&mut self.queues) {
            let mut allowed = match channel {
                BULK => bulk_bytes,
                Channel::Lane(Lane::Live) => live_bytes,
                _ => usize::MAX,
            };
            while allowed > 0
                && let Some(id) = queue.prepare(channel, connection)
            {
                let mut stream = connection.send_stream(id);
                stream.set_priority(channel.priority(id)).map_err(|_| STOPPED)?;
                let count = split_at_byte(&mut queue.chunks, allowed);
                let written = match stream.write_chunks(&mut queue.chunks[..count]) {
                    Ok(written) => written,
                    Err(WriteError::Blocked) => break,
                    Err(_) => return Err(STOPPED),
                };
                allowed -= written.bytes;
                queue.chunks.drain(..written.chunks);
                if queue.chunks.is_empty() && channel.is_ordered() {
                    queue.bytes -= queue.taken_bytes;
                } else if queue.chunks.is_empty() {
                    stream.finish().map_err(|_| STOPPED)?;
                    self.unacknowledged.insert(id, (channel, queue.taken_bytes));
                    queue.stream = None;
                }
            }
        }
        Ok(())
    }
}

impl Queue {
    /// Fills `chunks` if need be, and names the stream that they are for.
    fn prepare(&mut self, channel: Channel, connection: &mut Connection) -> Option<StreamId> {
        if !self.chunks.is_empty() {
            return self.stream;
        }
        if self.frames.is_empty() || self.streams == STREAMS_PER_CHANNEL {
            return None;
        }
        if self.stream.is_none() {
            self.stream = Some(connection.streams().open(Dir::Uni)?);
            self.chunks.push(vec![channel.index() as u8].into());
            self.streams += 1;
        }
        self.taken_bytes = 0;
        while let Some(frame) = self.frames.pop_front_if(|_| self.taken_bytes < STREAM_BYTES) {
            self.taken_bytes += frame.len();
            self.chunks.push(Bytes::copy_from_slice(&length_prefix(&frame)));
            self.chunks.extend(Some(frame).filter(|frame| !frame.is_empty()));
        }
        self.stream
    }
}

/// How many chunks hold the first `bytes` bytes. Splits one if it has to.
fn split_at_byte(chunks: &mut Vec<Bytes>, mut bytes: usize) -> usize {
    let mut index = 0;
    while let Some(rest) = chunks.get(index).and_then(|chunk| bytes.checked_sub(chunk.len())) {
        (index, bytes) = (index + 1, rest);
    }
    if bytes == 0 || index == chunks.len() {
        return index;
    }
    let head = chunks[index].split_to(bytes);
    chunks.insert(index, head);
    index + 1
}

impl Reader {
    /// Delivers the frames that the stream has completed.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        id: StreamId,
        mut deliver: impl FnMut(Channel, &[u8]),
    ) -> Result<(), &'static str> {
        let mut stream = connection.recv_stream(id);
        let Ok(mut chunks) = stream.read(true) else { return Ok(()) };
        let mut buffer = self.partial.remove(&id).unwrap_or_else(|| std::mem::take(&mut self.spare));
        self.partial_bytes -= buffer.len();
        let mut arrived = Vec::new();
        let is_open = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => arrived.push(chunk.bytes),
                Err(ReadError::Blocked) => break true,
                Ok(None) | Err(ReadError::Reset(_)) => break false,
            }
        };
        // The link is flushed after every poll, so there is no need to ask whether credit is due.
        let _ = chunks.finalize();
        buffer.reserve(arrived.iter().map(Bytes::len).sum());
        arrived.into_iter().for_each(|chunk| buffer.extend_from_slice(&chunk));
        let Some((channel, frames)) = buffer.split_first() else { return Ok(()) };
        let channel = *Channel::ALL.get(usize::from(*channel)).ok_or("unknown channel")?;
        let used = split_frames(frames, |frame| deliver(channel, frame))?;
        if is_open {
            buffer.drain(1..1 + used);
            buffer.shrink_to(2 * buffer.len() + (64 << 10));
            self.partial_bytes += buffer.len();
            self.partial.insert(id, buffer);
        } else if buffer.capacity() <= SPARE_BYTES {
            buffer.clear();
            self.spare = buffer;
        }
        (self.partial_bytes <= PARTIAL_BYTES).then_some(()).ok_or("too many unfinished frames")
    }
}

pub fn length_prefix(frame: &[u8]) -> [u8; 4] {
    (frame.len() as u32).to_le_bytes()
}

/// Delivers the whole frames at the start of `bytes`, and says how many bytes they took.
pub fn split_frames(bytes: &[u8], mut deliver: impl FnMut(&[u8])) -> Result<usize, &'static str> {
    let mut unread = bytes;
    while let Some((length, rest)) = unread.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err("oversized frame");
        }
        let Some((frame, rest)) = rest.split_at_checked(length) else { break };
        deliver(frame);
        unread = rest;
    }
    Ok(bytes.len() - unread.len())
}
