//! WebSocket messages, on tungstenite's frame headers.
//!
//! Its full socket keeps buffers as large as the largest message so far, for each connection. This
//! parser works in the caller's buffer, and holds bytes only while a message is unfinished.

use std::io::Cursor;

use tessellate_wire::Refusal;
use tessellate_wire::limits::MAX_FRAME_BYTES;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const MAX_CONTROL_BYTES: usize = 125;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Binary,
    Ping,
    Pong,
    Close,
}

#[derive(Default)]
pub struct Parser {
    /// The start of a frame.
    partial: Vec<u8>,
    /// The payloads so far of a message that spans frames.
    fragments: Option<Vec<u8>>,
}

/// The header of a whole message from the server, and its length.
pub fn header(kind: Kind, payload_bytes: usize) -> ([u8; 10], usize) {
    let opcode = match kind {
        Kind::Binary => OpCode::Data(Data::Binary),
        Kind::Ping => OpCode::Control(Control::Ping),
        Kind::Pong => OpCode::Control(Control::Pong),
        Kind::Close => OpCode::Control(Control::Close),
    };
    let (header, mut bytes) = (FrameHeader { opcode, ..FrameHeader::default() }, [0; 10]);
    header.format(payload_bytes as u64, &mut &mut bytes[..]).expect("an unmasked header fits ten bytes");
    (bytes, header.len(payload_bytes as u64))
}

impl Parser {
    pub fn unfinished_bytes(&self) -> usize {
        self.partial.len() + self.fragments.as_ref().map_or(0, Vec::len)
    }

    /// Takes the next bytes from a client, and may change them.
    pub fn feed(&mut self, bytes: &mut [u8], mut deliver: impl FnMut(Kind, &[u8])) -> Result<(), Refusal> {
        let mut joined = std::mem::take(&mut self.partial);
        let was_empty = joined.is_empty();
        if !was_empty {
            joined.extend_from_slice(bytes);
        }
        let input = if was_empty { bytes } else { &mut joined[..] };
        let mut used = 0;
        while let Some(frame_bytes) = self.parse_frame(&mut input[used..], &mut deliver)? {
            used += frame_bytes;
        }
        self.partial = if was_empty || used > 0 { input[used..].to_vec() } else { joined };
        Ok(())
    }

    /// The size of the frame at the start of `input`, once all of it is there.
    fn parse_frame(
        &mut self,
        input: &mut [u8],
        deliver: &mut impl FnMut(Kind, &[u8]),
    ) -> Result<Option<usize>, Refusal> {
        let malformed = |problem: &str| Refusal::Malformed(format!("WebSocket: {problem}"));
        let mut cursor = Cursor::new(&*input);
        let parsed = FrameHeader::parse(&mut cursor).map_err(|error| malformed(&error.to_string()))?;
        let Some((header, length)) = parsed else { return Ok(None) };
        let start = cursor.position() as usize;
        if length > (MAX_FRAME_BYTES - self.fragments.as_ref().map_or(0, Vec::len)) as u64 {
            return Err(Refusal::TooLarge { what: "a message".into(), limit: MAX_FRAME_BYTES as u64 });
        }
        let mask = header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3));
        let mask = mask.ok_or_else(|| malformed("frames must be masked and use no extension"))?;
        let end = start + length as usize;
        let Some(payload) = input.get_mut(start..end) else { return Ok(None) };
        unmask(payload, mask);
        match (header.opcode, &mut self.fragments) {
            (OpCode::Data(Data::Binary), None) if header.is_final => deliver(Kind::Binary, payload),
            (OpCode::Data(Data::Binary), None) => self.fragments = Some(payload.to_vec()),
            (OpCode::Data(Data::Continue), Some(message)) => {
                message.extend_from_slice(payload);
                if header.is_final {
                    deliver(Kind::Binary, message);
                    self.fragments = None;
                }
            }
            (OpCode::Data(_), _) => return Err(malformed("only binary messages are understood")),
            (OpCode::Control(_), _) if !header.is_final || payload.len() > MAX_CONTROL_BYTES => {
                return Err(malformed("a control frame is split or too long"));
            }
            (OpCode::Control(Control::Ping), _) => deliver(Kind::Ping, payload),
            (OpCode::Control(Control::Pong), _) => deliver(Kind::Pong, payload),
            (OpCode::Control(_), _) => deliver(Kind::Close, payload),
        }
        Ok(Some(end))
    }
}

fn unmask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;

    use super::*;

    fn masked(mut frame: Frame) -> Vec<u8> {
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn an_oversized_message_is_refused_at_its_header() {
        let mut frame =
            masked(Frame::message(vec![0; MAX_FRAME_BYTES + 1], OpCode::Data(Data::Binary), true));
        let outcome = Parser::default().feed(&mut frame[..14], |_, _| panic!("nothing is whole"));
        assert!(matches!(outcome, Err(Refusal::TooLarge { .. })));
    }

    proptest! {
        #[test]
        fn messages_survive_any_fragments_and_reads(
            messages in vec(vec(vec(any::<u8>(), 0..300), 1..4), 1..6),
            read_bytes in 1..500usize,
        ) {
            let mut stream = Vec::new();
            for fragments in &messages {
                for (index, fragment) in fragments.iter().enumerate() {
                    let opcode = OpCode::Data(if index == 0 { Data::Binary } else { Data::Continue });
                    stream.extend(masked(Frame::message(fragment.clone(), opcode, index + 1 == fragments.len())));
                    stream.extend(masked(Frame::ping("between")));
                }
            }
            let (mut parser, mut delivered) = (Parser::default(), Vec::new());
            for read in stream.chunks_mut(read_bytes) {
                parser.feed(read, |kind, payload| delivered.extend((kind == Kind::Binary).then(|| payload.to_vec()))).unwrap();
            }
            prop_assert_eq!(delivered, messages.iter().map(|fragments| fragments.concat()).collect::<Vec<_>>());
            prop_assert_eq!(parser.partial.capacity() + parser.unfinished_bytes(), 0);
        }

        #[test]
        fn noise_delivers_no_more_than_it_holds(mut noise in vec(any::<u8>(), 0..200)) {
            let mut delivered = 0;
            let _ = Parser::default().feed(&mut noise, |_, payload| delivered += payload.len());
            prop_assert!(delivered <= noise.len());
        }
    }
}
