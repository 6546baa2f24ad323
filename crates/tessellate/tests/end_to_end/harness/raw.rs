//! A connection that says whatever a test wants.

use futures_util::{SinkExt, StreamExt};
use tessellate_wire::crypto::Seed;
use tessellate_wire::device::{Hello, Request, ToDevice, ToRelay};
use tessellate_wire::identity::{Credential, SessionProof};
use tessellate_wire::limits::PROTOCOL_VERSION;
use tessellate_wire::listing::Breadth;
use tessellate_wire::parts::Assembler;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, Refusal, SecretKey, StreamId, Topic, codec, encode};
use tokio_tungstenite::tungstenite::Message;

use super::puppet::{Socket, dial};
use super::{Relays, soon};

/// A hand-driven connection to the first relay.
pub struct RawDevice {
    socket: Socket,
    key: SecretKey,
    pub hello: Hello,
}

impl RawDevice {
    pub async fn connect(relays: &Relays) -> RawDevice {
        let (node, file) = (relays.node(0), &relays.cluster.federation);
        let mut socket = dial(&file.charter.federation, node.id).await.unwrap();
        let first = socket.next().await.unwrap().unwrap().into_data();
        let Ok((ToDevice::Challenge { challenge, .. }, _)) = codec::decode_first(&first) else {
            panic!("no challenge")
        };

        let key = SecretKey::from(Seed([7; 32]));
        let hello = Hello {
            release: tessellate_wire::Release::own(),
            version: PROTOCOL_VERSION,
            credential: Credential::issue(&Seed([8; 32]).into(), DeviceId(key.public().0)),
            signature: key.sign(&SessionProof { relay: node.id.relay, challenge }),
            token: file.token.clone(),
            edition: file.charter.federation.edition(),
        };
        RawDevice { socket, key, hello }
    }

    /// Returns once the relay has admitted the device.
    pub async fn admitted(relays: &Relays) -> RawDevice {
        RawDevice::connect(relays).await.admit().await
    }

    pub async fn admit(self) -> RawDevice {
        let mut device = self;
        let lookup = ToRelay::Request(Request::Lookup {
            user: device.hello.credential.user,
            nonce: 0,
            breadth: Breadth::Nearest,
        });
        device.socket.send(Message::binary([device.greeting(), encode(&lookup)].concat())).await.unwrap();
        loop {
            let frame = soon(device.socket.next()).await.unwrap().unwrap().into_data();
            if codec::messages(&frame).any(|message| matches!(message, Ok(ToDevice::Directory { .. }))) {
                return device;
            }
        }
    }

    pub fn greeting(&self) -> Vec<u8> {
        encode(&ToRelay::Hello(Box::new(self.hello.clone())))
    }

    pub fn submit(&self, topic: Topic, kind: Kind, body: &[u8]) -> Request {
        let author = DeviceId(self.key.public().0);
        let header = Header { kind, epoch: 0, author, stream: StreamId([0; 8]), sequence: 0 };
        let record = Record::author(&topic, header, body, &self.key);
        Request::Submit {
            topic,
            records: [record.as_slice()].into_iter().collect(),
            resend: true,
            frees: None,
        }
    }

    /// `None` if the relay hangs up without saying why.
    pub async fn refusal_of(mut self, frame: Vec<u8>) -> Option<Refusal> {
        // The relay may hang up before a large frame is out.
        let _ = self.socket.send(Message::binary(frame)).await;
        let mut assembler = Assembler::default();
        while let Some(Ok(Message::Binary(mut frame))) = soon(self.socket.next()).await {
            if let Ok(ToDevice::Part(part)) = codec::decode(&frame) {
                frame = assembler.take(part).unwrap().unwrap_or_default();
            }
            for message in codec::messages(&frame) {
                if let ToDevice::Goodbye(refusal) | ToDevice::Refused { refusal, .. } = message.unwrap() {
                    return Some(refusal);
                }
            }
        }
        None
    }

    pub async fn refusal_of_request(self, request: Request) -> Option<Refusal> {
        let frame = [self.greeting(), encode(&ToRelay::Request(request))].concat();
        self.refusal_of(frame).await
    }
}
