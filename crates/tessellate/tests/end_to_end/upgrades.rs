//! Operators' commands and nodes beside other releases. `scripts/mixed-releases` plays two real ones.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};
use tessellate_node::files::{self, KeyFile};
use tessellate_trust::FederationFile;
use tessellate_wire::activation::{Activation, EndorsedActivation};
use tessellate_wire::{Features, Refusal, Release};

use crate::federation::seat;
use crate::harness::{
    Outcome, RawDevice, Relays, files_under, lay_out_stored_cluster, operator, status_once_safe, tessellate,
};

/// No release has it.
const FEATURE: Features = Features::one(62);

#[tokio::test]
async fn status_shows_the_releases_of_the_node_its_peers_and_its_devices() {
    let relays = Relays::start();
    let later = Release { version: [99, 1, 2], features: Features::required() | FEATURE };
    let mut device = RawDevice::connect(&relays).await;
    device.hello.release = later;
    let _device = device.admit().await;
    let status = status_once_safe(&relays, 0);
    let own = json!(Release::own());
    assert_eq!(
        [&status["release"], &status["core"]["peers"][0]["release"], &status["trunks"][0]["release"]],
        [&own; 3]
    );
    assert_eq!(
        status["core"]["device_releases"],
        json!([[{ "version": [99, 1, 2], "features": [0, 2, 62] }, 1]])
    );
    let text = operator(&relays.node(0).dir, "status --config node.toml").expect(0);
    assert!(text.contains("1 of 99.1.2 with safeguards, teams, #62"), "{text}");
    assert_eq!(text.matches(&Release::own().to_string()).count(), 5, "{text}");
}

#[test]
fn status_works_against_nodes_of_0_8_and_later_and_says_what_to_do_with_an_older_one() {
    let relays = Relays::start();
    let own = status_once_safe(&relays, 0);
    let [mut too_old, mut earlier, mut later] = [(); 3].map(|()| own.clone());
    too_old["release"] = json!({ "version": [0, 7, 0], "features": [0] });
    earlier["release"] = json!({ "version": [0, 8, 0], "features": [0, 2] });
    earlier.as_object_mut().unwrap().remove("effort");
    earlier["core"].as_object_mut().unwrap().retain(|key, _| {
        ["can_vote", "is_repaired", "is_level", "has_records_in_reach", "peers"].contains(&&**key)
    });
    later["release"] = json!({ "version": [99, 0, 0], "features": [0, 2, 62], "further": true });
    later["core"]["further"] = json!(7);
    for (report, release) in [
        (too_old, None),
        (earlier, Some("0.8.0 with safeguards, teams")),
        (later, Some("99.0.0 with safeguards, teams, #62")),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let admin = listener.local_addr().unwrap();
        let config =
            format!("federation = 'federation.toml'\nfurther = 1\n[listen]\nadmin = '{admin}'\nmore = 2\n");
        fs::write(relays.cluster.dir.join("other.toml"), config).unwrap();
        let answer = format!("HTTP/1.0 200 OK\r\n\r\n{report}");
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                stream.write_all(answer.as_bytes()).unwrap();
            }
        });
        let status =
            |options| operator(&relays.cluster.dir, &format!("status --config other.toml {options}"));
        let Some(release) = release else {
            status("--json").expect_failure("upgrade it with the program of 0.8 first");
            continue;
        };
        assert!(status("--wait 5").expect(0).contains(release));
        assert_eq!(
            serde_json::from_str::<Value>(&status("--json").expect(0)).unwrap()["core"],
            report["core"]
        );
    }
}

#[tokio::test]
async fn a_device_of_0_7_is_told_to_upgrade_and_one_of_0_8_is_admitted() {
    let relays = Relays::start();
    let mut device = RawDevice::connect(&relays).await;
    device.hello.release = Release { version: [0, 7, 0], features: Features::SAFEGUARDS };
    let greeting = device.greeting();
    assert_eq!(device.refusal_of(greeting).await, Some(Refusal::Outdated { lacking: Features::TEAMS }));
    let mut device = RawDevice::connect(&relays).await;
    device.hello.release = Release { version: [0, 8, 0], features: Features::required() };
    device.admit().await;
}

#[test]
fn no_node_starts_until_teams_is_on_which_takes_no_running_node() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = lay_out_stored_cluster(&folder.path().join("relays"));
    let (dir, node) = (cluster.dir.clone(), &cluster.nodes[0]);
    // As release 0.7 assembled it.
    cluster.federation.charter.federation.features = Features::SAFEGUARDS;
    files::replace(&dir.join("federation.toml"), FederationFile::to_toml(&cluster.federation).as_bytes())
        .unwrap();
    let before = files_under(&node.dir);
    for options in [&["--check", "--config"][..], &["--config"]] {
        Outcome::of(tessellate().arg("node").args(options).arg(node.config_path()))
            .expect_failure("needs the feature `teams`");
    }
    assert_eq!(files_under(&node.dir), before);

    let proposal = operator(&dir, "propose-features --federation federation.toml teams").expect(0);
    fs::write(dir.join("proposal.toml"), proposal).unwrap();
    for relay in &cluster.federation.charter.federation.relays {
        operator(&dir, &format!("endorse {} --unchecked proposal.toml", seat(&relay.name))).expect(0);
    }
    operator(&dir, "amend --federation federation.toml --unchecked proposal.toml").expect(0);
    let relays = Relays::run(cluster, folder);
    assert_eq!(relays.node(0).report().unwrap().edition.features, Features::required());
}

#[test]
fn no_operator_endorses_a_feature_that_it_lacks_and_a_node_that_lacks_one_that_is_on_stops() {
    let mut relays = Relays::start();
    let (dir, mut file) = (relays.cluster.dir.clone(), relays.cluster.federation.clone());
    operator(&dir, "propose-features --federation federation.toml")
        .expect_failure("every feature of this release is on");
    operator(&dir, "propose-features --federation federation.toml wings")
        .expect_failure("no feature \"wings\"");
    let activation = Activation { follows: file.charter.federation.keys_hash(), features: FEATURE };
    let sign = |node: usize| {
        let keys = KeyFile::load(&relays.node(node).dir.join("operator.keys")).unwrap();
        (relays.node(node).id.relay, keys.newest().sign(&activation))
    };
    let unanimous = EndorsedActivation { activation, endorsements: (0..5).map(sign).collect() };
    let mut four = unanimous.clone();
    four.endorsements.pop();
    let proposal = toml::toml! { version = 1 };
    let proposal = toml::Table::from_iter(
        proposal.into_iter().chain([("turn_on".into(), toml::Value::try_from(four).unwrap())]),
    );
    fs::write(dir.join("proposal.toml"), proposal.to_string()).unwrap();
    operator(&dir, &format!("endorse {} --unchecked proposal.toml", seat("sydney")))
        .expect_failure("lacks #62");
    operator(&dir, "amend --federation federation.toml proposal.toml")
        .expect_failure("4 have validly endorsed");

    file.charter.activate(&unanimous).unwrap();
    let path = dir.join("federation.toml");
    files::replace(&path, FederationFile::to_toml(&file).as_bytes()).unwrap();
    for node in 0..5 {
        assert_eq!(relays.exit_code(node), Some(1));
        assert!(fs::read_to_string(relays.log(node)).unwrap().contains("lacks (#62)"));
    }
}
