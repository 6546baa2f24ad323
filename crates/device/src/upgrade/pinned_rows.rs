//! A release whose rows differ from the last one's must have a later [`STORE_VERSION`], or the last would misread them.
//!
//! `pinned_rows.txt` has that release, its version, and a digest of each type that its device could store. The types are
//! read from the source, since most are private. A row that is a bare tuple is noticed only by its parts.
//! Run this test with `TESSELLATE_PIN_ROWS=1` on a release's last commit, before the changelog gets the next heading.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use tessellate_wire::Hash;

use super::STORE_VERSION;

const CRATES: [&str; 5] = ["device", "device-base", "document", "group", "membership"];

/// Each type that can be decoded, and the list of tables, as its name and a digest of its definition.
fn types_in(source: &str) -> Vec<String> {
    let starts_type =
        |line: &str| line.starts_with("#[derive(") && line.contains("Deserialize") || line == "#[repr(u8)]";
    let mut lines = source.lines().map(|line| line.split("//").next().unwrap_or_default().trim());
    let mut types = Vec::new();
    while lines.any(starts_type) {
        let mut words = Vec::new();
        for line in lines.by_ref() {
            words.extend(
                line.split_whitespace().filter(|word| !matches!(*word, "pub" | "pub(crate)" | "pub(super)")),
            );
            let depth: isize = words
                .iter()
                .map(|word| word.matches('{').count() as isize - word.matches('}').count() as isize)
                .sum();
            if depth == 0 && line.ends_with(['}', ';']) {
                break;
            }
        }
        let name = words.iter().skip_while(|word| !matches!(**word, "struct" | "enum")).nth(1);
        let name = name.and_then(|word| word.split(['(', '<', ';']).next()).unwrap_or_default();
        types.push(format!("{name} {}", &Hash::of("row", &words.concat()).to_string()[..8]));
    }
    types
}

fn types_under(path: &Path) -> Vec<String> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| types_under(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => {
            types_in(&fs::read_to_string(path).unwrap())
        }
        Err(_) => Vec::new(),
    }
}

#[test]
fn rows_change_only_with_a_new_version() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let types = BTreeSet::from_iter(
        CRATES.iter().flat_map(|name| types_under(&root.join("crates").join(name).join("src"))),
    );
    let changelog = fs::read_to_string(root.join("CHANGELOG.md")).unwrap();
    let releases =
        Vec::from_iter(changelog.lines().filter_map(|line| line.strip_prefix("## ")?.split(' ').next()));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/upgrade/pinned_rows.txt");
    if std::env::var_os("TESSELLATE_PIN_ROWS").is_some() {
        let lines = String::from_iter(types.iter().map(|line| format!("{line}\n")));
        fs::write(&path, format!("{} {STORE_VERSION}\n{lines}", releases[0])).unwrap();
    }

    let pinned = fs::read_to_string(path).unwrap();
    let mut lines = pinned.lines();
    let (release, version) = lines.next().unwrap().split_once(' ').unwrap();
    assert!(releases[..2].contains(&release), "pin the rows of release {}", releases[1]);
    let pinned = BTreeSet::from_iter(lines.map(str::to_owned));
    let changed = Vec::from_iter(types.symmetric_difference(&pinned));
    assert!(
        changed.is_empty() || STORE_VERSION > version.parse().unwrap(),
        "raise STORE_VERSION, since these differ from {release}'s: {changed:?}"
    );
}

#[test]
fn a_new_field_is_noticed_and_a_new_comment_is_not() {
    let row = |fields: &str| {
        types_in(&format!(
            "#[derive(Serialize, Deserialize)]\npub struct Row {{\n{fields}}}\nfn other() {{}}"
        ))
    };
    assert!(row("a: u8,\n")[0].starts_with("Row "));
    assert_eq!(row("a: u8,\n"), row("/// A {comment}.\npub a: u8,\n"));
    assert_ne!(row("a: u8,\n"), row("a: u8,\nb: u8,\n"));
}
