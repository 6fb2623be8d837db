//! Reads the data folders that earlier releases wrote. `draftmesh/tests/end_to_end/servers/upgrades.rs` serves from them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use ledger::inherited::Progress;
use model::Fingerprint;
use redb::{Database, TableDefinition};
use replication::{DISK_FORMAT, Folder, Inheritance};
use stand_in::{Target, Weights};
use tempfile::TempDir;

use crate::model_check::bind_to_model;
use crate::old::folder::Found;
use crate::{Error, LoadedModel, convert, find, read_data};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");

/// The other fixtures have the present format, which the replica reads by itself.
fn fixtures_of_earlier_formats() -> impl Iterator<Item = PathBuf> {
    let all = fs::read_dir(FIXTURES).unwrap().map(|it| it.unwrap().path());
    all.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("format-"))
}

/// The data folder of each server in a fixture.
fn unpack(fixture: impl AsRef<Path>) -> (TempDir, Vec<PathBuf>) {
    let (root, archive) = (tempfile::tempdir().unwrap(), Path::new(FIXTURES).join(fixture));
    let status = Command::new("tar").arg("-xJf").arg(archive).current_dir(&root).status();
    assert!(status.unwrap().success());
    let folders = (0..3).map(|server| root.path().join(format!("{server}/var/lib/draftmesh")));
    let folders = folders.filter(|folder| folder.exists()).collect();
    (root, folders)
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Reads a folder, and checks that no byte of it has changed.
fn read_with(
    folder: &Path,
    weights: Arc<Weights>,
    cancel_replies_of: Option<Fingerprint>,
) -> Result<Option<Inheritance>, Error> {
    let (before, disk, model) = (files(folder), Folder::new(folder), &mut Target::new(weights));
    let model = LoadedModel { model, name: "stand-in".into(), cancel_replies_of, same_as: None };
    let found = read_data(&disk, model);
    assert!(files(folder) == before, "{} has changed", folder.display());
    Ok(found?.map(|it| it.read(&disk).unwrap().unwrap()))
}

fn read(folder: &Path) -> Result<Option<Inheritance>, Error> {
    read_with(folder, Weights::built_in(), None)
}

fn snapshot_in(folder: &Path) -> String {
    let mut names =
        folder.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    names.find(|name| name.starts_with("snapshot-")).unwrap()
}

#[test]
fn every_folder_is_read_without_a_change_and_all_its_ledgers_files_are_named() {
    for fixture in fixtures_of_earlier_formats() {
        let (_root, folders) = unpack(fixture);
        for folder in &folders {
            let mut named = read(folder).unwrap().unwrap().files;
            named.sort();
            let mut present = files(folder);
            present.remove(&folder.join("server.pem"));
            assert!(named.iter().map(|name| folder.join(name)).eq(present.into_keys()));
        }
    }
}

#[test]
fn the_logs_of_a_crashed_cluster_are_of_one_ledger_and_show_which_is_ahead() {
    for fixture in ["format-5-three-crashed.tar.xz", "format-9-three-crashed.tar.xz"] {
        let (_root, folders) = unpack(fixture);
        let [first, second, third] = [0, 1, 2].map(|index| read(&folders[index]).unwrap().unwrap());
        assert_eq!([first.ledger, second.ledger], [third.ledger; 2]);
        assert!(first.last.index < second.last.index.min(third.last.index));
        assert_eq!((first.voters.len(), first.is_cut_back), (3, false));
    }
}

#[test]
fn another_model_is_refused_whether_or_not_the_ledger_names_its_own() {
    let corpus = Weights::built_in().prose(1, 50_000);
    let other = || Weights::from_corpus(&corpus).unwrap();
    for fixture in ["5-pilot-crashed", "5-pilot-stopped", "9-pilot-crashed"] {
        let (_root, folders) = unpack(format!("format-{fixture}.tar.xz"));
        let Err(Error::OtherModel(old)) = read_with(&folders[0], other(), None) else {
            panic!("{fixture} was taken over by another model");
        };
        let without_replies = read_with(&folders[0], other(), Some(old)).unwrap().unwrap().state;
        let has = |text: &[u8]| without_replies.windows(text.len()).any(|it| it == text);
        assert!(has(b"Be brief") && !has(b"What is stored?"));
    }
}

#[test]
fn a_model_whose_fingerprint_this_release_has_changed_keeps_its_replies_on_the_operators_word() {
    let other = Weights::from_corpus(&Weights::built_in().prose(1, 50_000)).unwrap();
    let earlier = Fingerprint([7; _]);
    for fixture in ["format-5-pilot-stopped.tar.xz", "format-9-pilot-stopped.tar.xz"] {
        let (_root, folders) = unpack(fixture);
        let state = || match find(&Folder::new(&folders[0])) {
            Ok(Found::Ledger(old)) => old.state,
            _ => panic!("{fixture} has no ledger"),
        };
        let stored = state().ended.entries.len();
        let bind = |weights, same_as| {
            let (mut state, model) = (state(), &mut Target::new(weights));
            state.target.model = Some(earlier.0);
            for stream in state.running.values_mut() {
                stream.request.model = stream.request.model.and(Some(earlier.0));
            }
            let loaded = LoadedModel { model, name: "m".into(), cancel_replies_of: None, same_as };
            let bound = bind_to_model(&mut state, loaded);
            bound.map(|()| (state.running.len(), state.ended.entries.len()))
        };
        let refusal = bind(Weights::built_in(), None).unwrap_err().to_string();
        assert!(refusal.contains(&format!("--same-model-as {earlier}")), "{refusal}");
        assert_eq!(bind(Weights::built_in(), Some(earlier)).unwrap(), (5, stored));
        assert!(bind(other.clone(), Some(earlier)).is_err());
    }
}

#[test]
fn the_present_format_is_left_to_the_replica_and_any_unknown_one_is_refused() {
    let (_root, folders) = unpack("format-9-pilot-stopped.tar.xz");
    for format in [4, 6, 7, 8, DISK_FORMAT, DISK_FORMAT + 1] {
        let database = Database::open(folders[0].join("log")).unwrap();
        let transaction = database.begin_write().unwrap();
        let header = TableDefinition::<(), (u32, &[u8])>::new("header");
        transaction.open_table(header).unwrap().insert((), (format, &[][..])).unwrap();
        transaction.commit().unwrap();
        drop(database);
        match read(&folders[0]) {
            Ok(found) => assert!(found.is_none() && format == DISK_FORMAT),
            Err(error) => {
                assert_ne!(format, DISK_FORMAT);
                assert!(error.to_string().contains(&format!("disk format {format}")));
            }
        }
    }
}

#[test]
fn a_folder_whose_snapshot_is_damaged_is_refused() {
    let (_root, folders) = unpack("format-5-pilot-crashed.tar.xz");
    let snapshot = folders[0].join(snapshot_in(&folders[0]));
    let mut bytes = fs::read(&snapshot).unwrap();
    bytes[1000] ^= 1;
    fs::write(snapshot, bytes).unwrap();
    assert!(matches!(read(&folders[0]), Err(Error::Damaged(_))));
}

#[test]
fn a_log_that_the_old_release_had_set_aside_is_read_with_its_snapshot_under_either_name() {
    let (_root, folders) = unpack("format-9-three-crashed.tar.xz");
    let (folder, whole) = (&folders[2], read(&folders[2]).unwrap().unwrap());
    for name in ["log".into(), snapshot_in(folder)] {
        fs::rename(folder.join(&name), folder.join(format!("aside-{name}"))).unwrap();
        assert!(read(folder).unwrap().unwrap().state == whole.state);
    }
}

#[test]
fn replies_that_were_running_or_abandoned_run_on_from_their_tokens() {
    for fixture in fixtures_of_earlier_formats() {
        let (_root, folders) = unpack(&fixture);
        let Ok(Found::Ledger(old)) = find(&Folder::new(folders.last().unwrap())) else { panic!() };
        let name = fixture.file_name().unwrap().to_str().unwrap();
        // Only the reply in the background outlasted a gateway that hung.
        let had_abandoned = name.starts_with("format-9") && name.contains("crashed");
        assert_eq!(old.state.running.len(), if had_abandoned { 1 } else { 5 }, "{name}");
        let replies = convert::contents(old.state).replies.into_iter().map(|it| it.value);
        let running = replies.filter(|it| matches!(it.progress, Progress::Running { .. }));
        assert_eq!(running.filter(|it| !it.tokens.is_empty()).count(), 5, "{name}");
    }
}

#[test]
fn a_folder_that_has_lost_its_log_keeps_its_snapshot_but_no_history() {
    let (_root, folders) = unpack("format-9-three-stopped.tar.xz");
    let (folder, model) = (&folders[0], &mut Target::new(Weights::built_in()));
    fs::write(folder.join("log"), "damaged").unwrap();
    fs::write(folder.join("history-7"), "a patron's question").unwrap();
    let model = LoadedModel { model, name: String::new(), cancel_replies_of: None, same_as: None };
    assert!(read_data(&Folder::new(folder), model).unwrap().is_none());
    let left =
        ["log".into(), "server.pem".into(), snapshot_in(folder)].map(|name| folder.join(name));
    assert!(files(folder).into_keys().eq(left));
}
