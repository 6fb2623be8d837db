//! How the files of keys are kept up to date when there are many keys.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::PathBuf;

use draftmesh_secrets::{Export, Folder, Grant, KeyLimits, Kind, KnownKeys};
use protocol::cluster::LedgerId;
use protocol::integrity::entries_used;
use tempfile::TempDir;

fn key(number: usize) -> Grant {
    Grant::new(&format!("é{number}"), Kind::ApiKey, KeyLimits::default(), &number.to_string())
}

/// A folder that an anchor and a gateway share.
struct Server {
    root: TempDir,
    folder: Folder,
    known: KnownKeys,
}

impl Server {
    fn new(keys: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path());
        folder.create(&[]).unwrap();
        let mut server = Self { root, folder, known: KnownKeys::default() };
        server.change(|it| {
            *it = Export { ledger: Some(LedgerId::default()), ..Export::of((0..keys).map(key)) }
        });
        server
    }

    fn change(&mut self, change: impl FnOnce(&mut Export)) {
        let before = self.known.clone();
        change(&mut self.known.export);
        self.folder.set_export(self.known.export.clone()).unwrap();
        self.folder.set_gateway_keys(&before, &self.known).unwrap();
    }

    fn record(&mut self, grant: Grant) {
        self.change(|it| _ = it.keys.merge([grant]));
    }

    fn paths(&self) -> [PathBuf; 2] {
        ["keys.json", "gateway-keys.json"].map(|name| self.root.path().join(name))
    }

    fn texts(&self) -> [String; 2] {
        self.paths().map(|path| fs::read_to_string(path).unwrap())
    }

    fn assert_reads_back(&self) {
        let restarted = Folder::at(self.root.path());
        assert!(restarted.export().unwrap() == self.known.export);
        assert!(restarted.gateway_keys() == self.known);
    }
}

#[test]
fn a_change_among_thousands_of_keys_writes_only_itself() {
    let mut server = Server::new(20_000);
    let changes: [fn(&mut Export); 3] = [
        |it| _ = it.keys.merge([key(20_000)]),
        |it| _ = it.keys.merge([key(7).revoked()]),
        |it| it.page.revision += 1,
    ];
    for change in changes {
        let (texts, used) = (server.texts(), entries_used());
        server.change(change);
        assert!(entries_used() - used < 200);
        for (before, after) in texts.iter().zip(server.texts()) {
            assert!(after.strip_prefix(before).is_some_and(|added| added.len() < 1000));
        }
        server.assert_reads_back();
    }
}

#[test]
fn a_change_that_a_power_cut_has_left_unfinished_loses_no_other() {
    for torn in [&b"{\"ledger\":nu"[..], b"{\"name\":\"\xc3", b"\0\0\0", b"\0\0\0}}\n"] {
        let mut server = Server::new(1000);
        server.record(key(7).revoked());
        for path in server.paths() {
            OpenOptions::new().append(true).open(path).unwrap().write_all(torn).unwrap();
        }
        server.assert_reads_back();
        server.record(key(8).revoked());
        server.assert_reads_back();
    }
}

#[test]
fn a_damaged_change_makes_the_file_corrupt_until_the_next_change_replaces_it() {
    let mut server = Server::new(1000);
    server.record(key(7).revoked());
    let ([path, _], [text, _]) = (server.paths(), server.texts());
    fs::write(path, text.replace("\n{", "\n")).unwrap();
    assert!(server.folder.export().is_err());
    server.record(key(8).revoked());
    server.assert_reads_back();
}

#[test]
fn nodes_that_share_a_folder_record_each_change_once_and_undo_none() {
    let mut server = Server::new(1000);
    let (other, old) = (Folder::at(server.root.path()), server.known.export.clone());
    other.set_export(old.clone()).unwrap();
    server.record(key(7).revoked());
    for export in [server.known.export.clone(), old] {
        other.set_export(export).unwrap();
        assert_eq!(server.texts()[0].lines().count(), 2);
    }
    server.assert_reads_back();
}

#[test]
fn a_file_is_written_afresh_once_it_has_doubled_or_has_a_key_that_the_ledger_lacks() {
    let mut server = Server::new(1000);
    let length = server.texts()[0].len();
    for _ in 0..10 {
        server.change(|it| {
            it.page.revision += 1;
            it.page.system_prompt = "a".repeat(length / 2);
        });
        assert!(server.texts()[0].len() < 4 * length);
    }
    let recovered = Some(LedgerId { generation: 1, ..LedgerId::default() });
    server.change(|it| *it = Export { ledger: recovered, ..Export::of([key(1)]) });
    server.assert_reads_back();
}

#[test]
fn a_new_document_writes_only_its_own_text_and_a_removed_ones_text_leaves_the_file() {
    let mut server = Server::new(1);
    let mut set = |name: &str, text: Option<&str>| {
        server.change(|it| {
            it.page.revision += 1;
            it.page.documents.set(name.into(), text.map(protocol::documents::Document::new));
        });
        server.assert_reads_back();
        server.texts()[0].clone()
    };
    let before = set("a.txt", Some(&"Open. ".repeat(20_000)));
    let after = set("b.txt", Some("Closed."));
    assert!(after.strip_prefix(&before).is_some_and(|added| added.len() < 1000));
    assert!(!set("a.txt", None).contains("Open."));
}
