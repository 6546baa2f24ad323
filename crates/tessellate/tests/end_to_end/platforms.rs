//! A node among package managers, supervisors, balancers and proxies.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Relays, eventually, status_once_safe};
use crate::rotations::rotate;

#[test]
fn a_node_whose_key_changes_does_not_run_a_release_that_was_staged_meanwhile() {
    let mut relays = Relays::start();
    let (installed, trace) = (relays.path("tessellate"), relays.path("the staged release ran"));
    symlink(env!("CARGO_BIN_EXE_tessellate"), &installed).unwrap();
    relays.kill([0]);
    relays.restart_as(0, std::process::Command::new(&installed));
    relays.wait_until_ready();
    std::fs::remove_file(&installed).unwrap();
    std::fs::write(&installed, format!("#!/bin/sh\ntouch '{}'\n", trace.display())).unwrap();
    std::fs::set_permissions(&installed, PermissionsExt::from_mode(0o755)).unwrap();

    let starts = || std::fs::read_to_string(relays.log(0)).unwrap().matches("started").count();
    let before = starts();
    rotate(&relays, "washington");
    eventually(|| starts() > before || trace.exists());
    assert!(!trace.exists());
    let pid = std::fs::read_to_string(relays.node(0).dir.join("pid")).unwrap();
    assert_eq!(std::fs::read_to_string(format!("/proc/{}/comm", pid.trim())).unwrap(), "tessellate\n");
}

#[test]
fn a_node_outlives_a_hangup() {
    let relays = Relays::start();
    relays.signal(0, Signal::HUP);
    status_once_safe(&relays, 0);
}

/// Whatever puts a new federation file in place may well ask for a reload next.
#[test]
fn a_node_outlives_a_hangup_while_it_starts_over() {
    let relays = Relays::start();
    let starts = || std::fs::read_to_string(relays.log(0)).unwrap().matches("started").count();
    let before = starts();
    rotate(&relays, "washington");
    eventually(|| {
        for _ in 0..1000 {
            relays.signal(0, Signal::HUP);
            std::thread::sleep(Duration::from_micros(500));
        }
        starts() > before
    });
}

/// Empty if the node hangs up.
fn status_of(listener: SocketAddr, request: &str) -> String {
    let (mut socket, mut status) = (TcpStream::connect(listener).unwrap(), [0; 12]);
    let outcome = socket.write_all(request.as_bytes()).and_then(|()| socket.read_exact(&mut status));
    outcome.map_or(String::new(), |()| String::from_utf8(status[9..].to_vec()).unwrap())
}

#[test]
fn listed_balancers_and_ingresses_are_served() {
    let mut relays = Relays::start();
    let networks = |entry: &str| vec![entry.to_owned()].try_into().unwrap();
    let [here, elsewhere] = ["127.0.0.0/8", "192.0.2.1"];
    let lists = [(here, here), (elsewhere, here), (elsewhere, elsewhere)];
    relays.kill(0..3);
    for (node, (balancers, ingresses)) in lists.into_iter().enumerate() {
        let mut config = relays.node(node).config.clone();
        config.listen.balancers = networks(balancers);
        config.browsers.as_mut().unwrap().ingresses = networks(ingresses);
        config.save(&relays.node(node).dir.join("node.toml")).unwrap();
    }
    relays.restart(0..3);
    relays.wait_until_ready();
    let upgrade = "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let statuses = [0, 1, 2].map(|node| {
        let listener = relays.node(node).config.browsers.as_ref().unwrap().listen;
        ["PROXY TCP4 192.0.2.7 192.0.2.1 5 443\r\n", ""]
            .map(|header| status_of(listener, &format!("{header}{upgrade}")))
    });
    assert_eq!(statuses, [["101", ""], ["426", "101"], ["", ""]]);
}

#[test]
fn every_http_request_gets_an_answer() {
    let relays = Relays::start();
    let answer = |request: &str| status_of(relays.node(0).config.browsers.as_ref().unwrap().listen, request);
    let upgrade = |connection: &str, version: u8| {
        let key = "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
        let rest = format!("Upgrade: websocket\r\nSec-WebSocket-Version: {version}\r\n{key}\r\n\r\n");
        answer(&format!("GET / HTTP/1.1\r\nHost: relay\r\n{connection}\r\n{rest}"))
    };
    assert_eq!(upgrade("Connection: Upgrade", 13), "101");
    assert_eq!(upgrade("Connection: keep-alive\r\nconnection: upgrade", 13), "101");
    assert_eq!(upgrade("Connection: Upgrade", 8), "426");
    assert_eq!(upgrade("Connection: close", 13), "426");
    for plain in ["GET / HTTP/1.1\r\nHost: relay\r\n\r\n", "HEAD / HTTP/1.0\r\n\r\n"] {
        assert_eq!(answer(plain), "426");
        assert_eq!(status_of(relays.node(0).config.listen.devices.unwrap(), plain), "400");
    }
    assert_eq!(answer("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"), "426");
}
