//! What happens to a node's folder, settings and log, other than damage to its store.

use std::fs::{self, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::Layout;

use crate::harness::{Relays, copy_folder, eventually, operator, status_once_safe, tessellate};

#[test]
fn a_setting_that_is_changed_and_changed_back_does_not_make_a_disk_old() {
    let mut relays = Relays::start();
    let usual = relays.node(0).config.listen.trunks;
    let other = SocketAddr::new("::ffff:127.0.0.1".parse().unwrap(), usual.port());
    for trunks in [other, usual, other, usual] {
        relays.kill([0]);
        relays.cluster.nodes[0].config.listen.trunks = trunks;
        relays.node(0).save().unwrap();
        relays.restart([0]);
        assert_eq!(status_once_safe(&relays, 0)["boot"], "unproven");
    }
    relays.kill([0]);
    // The harness clears only one of the two proofs.
    relays.forget_memory(0);
    relays.cluster.nodes[0].config.listen.trunks = other;
}

#[test]
fn a_folder_from_before_a_change_of_address_does_not_pass_for_current() {
    let mut relays = Relays::start();
    let (usual, backup) = (relays.node(0).config.listen.trunks, relays.path("backup"));
    relays.kill([0]);
    copy_folder(&relays.node(0).data_dir(), &backup);
    relays.cluster.nodes[0].config.listen.trunks.set_ip("::ffff:127.0.0.1".parse().unwrap());
    relays.node(0).save().unwrap();
    relays.restart([0]);
    status_once_safe(&relays, 0);
    relays.kill([0]);
    relays.forget_memory(0);
    relays.cluster.nodes[0].config.listen.trunks = usual;
    relays.node(0).save().unwrap();
    copy_folder(&backup, &relays.node(0).data_dir());
    relays.restart([0]);
    assert_eq!(status_once_safe(&relays, 0)["boot"], "unproven");
}

#[test]
fn an_image_from_before_the_first_boot_does_not_vote_with_two_others() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    relays.kill(0..3);
    relays.wipe(2);
    relays.forget_memory(2);
    fs::write(relays.node(2).dir.join("first-boot"), "").unwrap();
    relays.restart([2]);
    relays.wait_until(|report| report.core.peers.iter().filter(|peer| peer.is_up).count() == 2);
    assert!(!relays.node(2).report().unwrap().core.can_vote);
    relays.restart([1]);
    alice.ok(&["group", "rotate", &group]);
}

#[test]
fn a_founder_that_gains_shards_before_its_first_start_claims_no_votes_and_keeps_the_map() {
    let mut relays = Relays::start_with(2, |_| {});
    relays.kill([0]);
    relays.wipe(0);
    relays.forget_memory(0);
    fs::write(relays.node(0).dir.join("first-boot"), "").unwrap();
    let line = format!("drain-node {} --number 1 --unchecked", crate::federation::seat("washington"));
    operator(&relays.cluster.dir, &line).expect(0);
    relays.restart([0]);
    assert_eq!(status_once_safe(&relays, 0)["boot"], "lost");
    assert!(relays.node(0).dir.join("federation.learned.toml").exists());
}

#[test]
fn a_node_goes_on_when_its_log_cannot_be_written() {
    let mut relays = Relays::start();
    relays.kill([0]);
    let mut command = tessellate();
    command.args(["node", "--config"]).arg(relays.node(0).config_path());
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut node = command.stdout(Stdio::null()).stderr(full).spawn().unwrap();
    eventually(|| {
        assert_eq!(node.try_wait().unwrap(), None);
        relays.node(0).report().is_ok_and(|report| report.core.is_level)
    });
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    assert_eq!(node.wait().unwrap().code(), Some(0));
}

#[test]
fn a_check_refuses_a_data_folder_that_cannot_be_made() {
    let folder = tempfile::tempdir().unwrap();
    let mut node = Layout::local(1).unwrap().create(folder.path()).unwrap().nodes.remove(0);
    for (data, is_usable) in [("new/data", true), ("node.toml/data", false)] {
        node.config.disk.data = data.into();
        node.save().unwrap();
        let checked =
            tessellate().args(["node", "--check", "--config"]).arg(node.config_path()).output().unwrap();
        assert_eq!(checked.status.success(), is_usable, "{checked:?}");
    }
}

#[test]
fn a_route_to_no_node_is_named_in_the_log() {
    let relays = Relays::start_with(1, |node| {
        node.routes.insert("Tokyo-0".into(), node.listen.trunks);
    });
    let log = fs::read_to_string(relays.log(0)).unwrap();
    assert!(log.lines().any(|line| line.contains("WARN") && line.contains("Tokyo-0")), "{log}");
}

#[test]
fn a_rewritten_file_keeps_its_mode_and_its_links() {
    let folder = tempfile::tempdir().unwrap();
    let (real, link) = (folder.path().join("real.keys"), folder.path().join("link.keys"));
    operator(folder.path(), "keygen --keys real.keys").expect(0);
    fs::set_permissions(&real, Permissions::from_mode(0o640)).unwrap();
    symlink(&real, &link).unwrap();
    let before = fs::read(&real).unwrap();
    operator(folder.path(), "keygen --add --keys link.keys").expect(0);
    assert!(link.is_symlink() && fs::read(&real).unwrap() != before);
    assert_eq!(real.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}
