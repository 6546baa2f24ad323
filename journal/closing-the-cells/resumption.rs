//! Times a device's TLS handshake in memory, in full and resumed. Build it against `tessellate-trust` and `rustls`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::client::Resumption;
use rustls::{ClientConnection, ConnectionCommon, HandshakeKind, ServerConnection};
use tessellate_trust::tls;
use tessellate_wire::SecretKey;

/// Returns the bytes, and the receiver's time.
fn pass<A, B>(from: &mut ConnectionCommon<A>, to: &mut ConnectionCommon<B>) -> (usize, Duration) {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let (began, mut rest) = (Instant::now(), &bytes[..]);
    while !rest.is_empty() {
        to.read_tls(&mut rest).unwrap();
        to.process_new_packets().unwrap();
    }
    (bytes.len(), began.elapsed())
}

fn main() {
    let key = SecretKey::generate(&mut <tessellate_wire::Rng as rand::SeedableRng>::seed_from_u64(1));
    for resumes in [false, true, false, true, false, true] {
        let mut server = tls::server_config(tls::Identity::new(&key, &[]), None);
        let mut client = (*tls::client_config(key.public())).clone();
        if resumes {
            (server.ticketer, server.send_tls13_tickets) = (rustls::crypto::aws_lc_rs::Ticketer::new().unwrap(), 1);
            client.resumption = Resumption::in_memory_sessions(32);
        }
        let (server, client) = (Arc::new(server), Arc::new(client));
        let (mut node, mut device, mut bytes) = (Vec::new(), Vec::new(), 0);
        for nth in 0..1000 {
            let began = Instant::now();
            let mut near = ClientConnection::new(client.clone(), tls::SERVER_NAME.try_into().unwrap()).unwrap();
            let start = began.elapsed();
            let mut far = ServerConnection::new(server.clone()).unwrap();
            let steps = [pass(&mut near, &mut far), pass(&mut far, &mut near), pass(&mut near, &mut far), pass(&mut far, &mut near)];
            assert_eq!(far.handshake_kind() == Some(HandshakeKind::Resumed), resumes && nth > 0);
            node.push(steps[0].1 + steps[2].1);
            device.push(start + steps[1].1 + steps[3].1);
            bytes = steps.iter().map(|step| step.0).sum();
        }
        node.sort();
        device.sort();
        println!("resumed {resumes}: node {:?}, device {:?}, {bytes} bytes", node[500], device[500]);
    }
}
