//! Writers that hear of each other's notes at random, with clocks that disagree.

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tessellate_wire::{BlobId, Hash, Rng, Set};

use super::{Catalogue, Entry, VersionId};

#[derive(Default, Clone)]
struct Writer {
    notes: Catalogue,
    spent: Set<BlobId>,
}

/// With the attachments that its maker had on the board, and those that it knew to be removed.
struct Saved {
    blob: BlobId,
    shown: Vec<BlobId>,
    removed: Vec<BlobId>,
}

impl Writer {
    fn catalogue(&self) -> Catalogue {
        self.notes.clone().without(&self.spent).mended()
    }

    fn attachments(&self, is_removed: bool) -> Vec<BlobId> {
        let catalogue = self.catalogue();
        catalogue.notes().filter(|(_, it)| it.is_removed() == is_removed).map(|(blob, _)| *blob).collect()
    }

    fn hear(&mut self, other: Writer) {
        self.notes.merge(other.notes);
        self.spent.extend(other.spent);
    }

    fn save(&mut self, unix_s: u64, rng: &mut Rng) -> Saved {
        let blob = BlobId::of(Hash(rng.random()), BlobId::version_stream(1));
        let saved = Saved { blob, shown: self.attachments(false), removed: self.attachments(true) };
        let holding = self.catalogue().holding(&[], unix_s, &self.spent);
        let id = VersionId::generate(rng).with_list(holding.list);
        let entry = Entry { is_uploaded: true, id, tick: holding.tick, unix_s, bytes: 1, name: None };
        self.notes.merge(holding.notes);
        self.notes.merge(Catalogue::of_version(blob, entry));
        saved
    }
}

/// Returns a writer that has heard all.
fn play(seed: u64, restores: bool) -> (Writer, Vec<Saved>) {
    let (rng, mut writers, mut saved) = (&mut Rng::seed_from_u64(seed), vec![Writer::default(); 3], vec![]);
    for step in 0..80 {
        let other = writers[rng.random_range(0..3)].clone();
        let writer = &mut writers[rng.random_range(0..3)];
        let (catalogue, unix_s) = (writer.catalogue(), 1_000 + step / 4 + 500 * rng.random_range(0..9) / 8);
        let version = catalogue.versions.iter().choose(rng);
        match (rng.random_range(0..12), writer.attachments(false).into_iter().choose(rng), version) {
            (0 | 1, ..) => writer.notes.merge(Catalogue::adding(BlobId::Long(rng.random()))),
            (2 | 3, Some(blob), _) => {
                writer.notes.merge(catalogue.removing(blob, unix_s));
                writer.spent.insert(blob);
            }
            (4..=6, ..) => saved.push(writer.save(unix_s, rng)),
            (7, _, Some((blob, _))) => _ = writer.spent.insert(*blob),
            (8, _, Some((_, entry))) if restores => {
                writer.notes.merge(catalogue.restoring(&catalogue.held_by(entry)))
            }
            _ => writer.hear(other),
        }
    }
    let mut all = Writer::default();
    writers.into_iter().for_each(|writer| all.hear(writer));
    for blob in all.attachments(false) {
        all.notes.merge(all.catalogue().removing(blob, 2_000));
        all.spent.insert(blob);
    }
    saved.retain(|version| !all.spent.contains(&version.blob));
    (all, saved)
}

#[test]
fn every_version_holds_what_its_maker_had_on_the_board_also_in_a_corrected_fold() {
    for seed in 0..400 {
        let (all, saved) = play(seed, seed % 2 == 0);
        let (own, mut notes) = (all.catalogue(), all.notes.clone());
        notes.merge(own.needed_by(&notes.clone().pruned(&all.spent), all.spent.iter().copied()));
        let folded = notes.pruned(&all.spent);
        assert!(
            own.needed_by(&folded, all.spent.iter().copied()).is_empty(),
            "seed {seed} is corrected twice"
        );
        for (catalogue, version) in saved.iter().flat_map(|version| [(&own, version), (&folded, version)]) {
            let held = catalogue.held_by(&catalogue.versions[&version.blob]);
            assert!(version.shown.iter().all(|blob| held.contains(blob)), "seed {seed} loses an attachment");
        }
    }
}

#[test]
fn none_holds_what_its_maker_knew_to_be_removed() {
    assert_none_discloses(false);
}

/// A known issue.
#[test]
#[should_panic(expected = "discloses an attachment")]
fn nor_does_one_that_shares_its_tick() {
    assert_none_discloses(true);
}

fn assert_none_discloses(of_those_tied: bool) {
    for seed in 0..400 {
        let (all, saved) = play(seed, false);
        let catalogue = all.catalogue();
        for version in saved {
            let entry = &catalogue.versions[&version.blob];
            let is_tied = catalogue.versions.values().any(|it| it.tick == entry.tick && it.id != entry.id);
            let discloses = catalogue.held_by(entry).iter().any(|blob| version.removed.contains(blob));
            assert!(is_tied != of_those_tied || !discloses, "seed {seed} discloses an attachment");
        }
    }
}

#[test]
fn a_restore_stands_against_a_removal_that_has_missed_it_at_any_second() {
    let file = BlobId::Short([1; 16]);
    for second in 1..40 {
        let mut ann = Catalogue::adding(file);
        let mut remove_and_restore = |unix_s: u64| {
            ann.merge(ann.removing(file, unix_s));
            ann.merge(ann.restoring(&[file]));
            ann.clone()
        };
        let [_, bob, _] = [1_000, 1_010, 1_012].map(&mut remove_and_restore);
        ann.merge(bob.removing(file, 1_012 + second));
        assert!(ann.has_brought_back(&file), "the restore is undone after {second} s");
    }
}

/// A known issue: the mended restore takes the date of the removal that had missed it.
#[test]
#[should_panic(expected = "the file outlasts its removal")]
fn an_earlier_removal_that_knew_of_the_restore_counts_although_it_comes_last() {
    let file = BlobId::Short([1; 16]);
    let mut ann = Catalogue::adding(file);
    let unaware = ann.removing(file, 1_020);
    ann.merge(ann.removing(file, 1_000));
    ann.merge(ann.restoring(&[file]));
    let aware = ann.removing(file, 1_010);
    ann.merge(unaware);
    let mut snapshot = ann.mended();
    assert!(snapshot.has_brought_back(&file));
    snapshot.merge(aware);
    assert!(!snapshot.has_brought_back(&file), "the file outlasts its removal");
}
