//! What a secrets folder keeps, and what it lets in.

use std::fs;

use draftmesh_secrets::{Error, Export, Folder, Grant, KeyLimits, Keyring, Kind, KnownKeys};
use link::Generation;
use protocol::cluster::LedgerId;
use protocol::history::History;
use protocol::keys::{KeyAction, KeyRefusal};
use protocol::maintenance::Survivors;
use protocol::{AnchorId, ClusterId};
use tempfile::TempDir;

const KINDS: [Kind; 3] = [Kind::ApiKey, Kind::JoinToken, Kind::OperatorKey];

fn folder() -> (TempDir, Folder, [String; 3]) {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    folder.create(&[]).unwrap();
    let secrets =
        KINDS.map(|kind| folder.add(&kind.to_string(), kind, KeyLimits::default()).unwrap());
    (root, folder, secrets)
}

#[test]
fn nothing_in_the_folder_is_a_key_or_opens_a_door() {
    let (root, folder, secrets) = folder();
    let keyring = Keyring::of(folder.export().unwrap().keys.in_force());
    for file in fs::read_dir(root.path()).unwrap() {
        let text = fs::read_to_string(file.unwrap().path()).unwrap();
        for secret in &secrets {
            assert!(!text.contains(&secret.split_once('-').unwrap().1[..32]));
        }
        for word in text.split('"') {
            assert!(KINDS.iter().all(|&kind| keyring.find(kind, word).is_none()));
        }
    }
}

#[test]
fn each_secret_opens_one_door() {
    let (_root, folder, secrets) = folder();
    let keyring = Keyring::of(folder.export().unwrap().keys.in_force());
    for (secret, own) in secrets.iter().zip(KINDS) {
        for door in KINDS {
            assert_eq!(keyring.find(door, secret).is_some(), door == own);
        }
    }
}

fn key(name: &str, kind: Kind) -> Grant {
    Grant::new(name, kind, KeyLimits::default(), name)
}

fn export_of<const N: usize>(generation: u64, keys: [Grant; N]) -> Export {
    Export { ledger: Some(LedgerId { cluster: ClusterId(1), generation }), ..Export::of(keys) }
}

#[tokio::test(start_paused = true)]
async fn a_keyring_follows_one_ledger_and_never_mixes_two() {
    let [kept, leaked, lost] = ["kept", "leaked", "lost"].map(|name| key(name, Kind::ApiKey));
    let keyring = Keyring::default();
    let follow = |export: Export| keyring.follow(export.ledger, &export.keys);
    follow(export_of(0, [kept.clone(), leaked.revoked(), lost.clone()]));
    follow(export_of(0, [leaked.clone()]));
    assert_eq!(keyring.grants(), [kept.clone(), lost.clone()]);
    follow(export_of(1, [kept.clone(), leaked.clone()]));
    assert_eq!(keyring.grants(), [kept, leaked]);
    keyring.until_revoked(&lost).await;
}

#[test]
fn no_command_edits_a_folder_that_a_founding_has_read() {
    let (_root, folder, _) = folder();
    let imported = folder.close().unwrap();
    assert_eq!(imported.keys.in_force().len(), 3);
    let late = folder.add("late", Kind::ApiKey, KeyLimits::default());
    assert!(matches!(late, Err(Error::Founded(_))));
    assert!(matches!(folder.edit(&KeyAction::Revoke("api-key".into())), Err(Error::Founded(_))));
    assert_eq!(folder.export().unwrap(), imported);
}

#[test]
fn an_anchor_that_lags_does_not_undo_what_another_has_written_in_their_folder() {
    let ((_root, folder, _), leaked) = (folder(), key("leaked", Kind::ApiKey));
    for export in [export_of(0, [leaked.revoked()]), export_of(0, [leaked.clone()])] {
        folder.set_export(export).unwrap();
    }
    assert_eq!(folder.export().unwrap(), export_of(0, [leaked.revoked()]));
}

#[test]
fn joining_a_restored_cluster_keeps_the_revocations_that_a_folder_has() {
    let ((_root, survivor, _), leaked) = (folder(), key("leaked", Kind::ApiKey));
    survivor.set_export(export_of(0, [leaked.revoked()])).unwrap();
    let (_root, restored, _) = folder();
    restored.edit(&KeyAction::Add(leaked)).unwrap();
    survivor.fill(&restored.files().unwrap()).unwrap();
    let keys = survivor.close().unwrap().keys;
    assert_eq!((keys.find("leaked"), keys.in_force().len()), (None, 3));
}

#[test]
fn a_slip_changes_nothing() {
    let (_root, folder, _) = folder();
    let before = folder.export().unwrap();
    assert!(matches!(folder.create(&[]), Err(Error::Exists(_))));
    let again = folder.add("api-key", Kind::ApiKey, KeyLimits::default());
    assert!(matches!(again, Err(Error::Key(KeyRefusal::NameTaken))));
    let spaced = folder.add("api-key ", Kind::ApiKey, KeyLimits::default());
    assert!(matches!(spaced, Err(Error::BadName(_))));
    let mistyped = folder.edit(&KeyAction::Revoke("api-kye".into()));
    assert!(matches!(mistyped, Err(Error::Key(KeyRefusal::NoSuchName))));
    assert_eq!(folder.export().unwrap(), before);
}

#[test]
fn a_folder_takes_only_later_certificates_that_undo_no_revocation() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    let authority = folder.create(&[]).unwrap();
    let issue =
        |number, oldest_valid| authority.issue(Generation { number, oldest_valid }).unwrap();
    let present = issue(5, 4);
    folder.install(&present).unwrap();
    folder.install(&present).unwrap();
    for (number, oldest_valid) in [(4, 4), (5, 4), (6, 3), (9, 0)] {
        let refusal = folder.install(&issue(number, oldest_valid));
        assert!(matches!(refusal, Err(Error::Refused(_))), "{number}, {oldest_valid}");
    }
    folder.install(&issue(6, 4)).unwrap();
}

#[test]
fn a_gateway_gets_no_certificate_for_a_new_name_before_the_authoritys_file_covers_that() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    let mut authority = folder.create(&[]).unwrap();
    authority.add_hosts(&["192.0.2.1".into()]).unwrap();
    // This keeps the authority's file from being replaced.
    fs::create_dir(root.path().join("authority.new")).unwrap();
    let certificates = authority.issue(Generation { number: 5, oldest_valid: 0 }).unwrap();
    assert!(matches!(folder.install(&certificates), Err(Error::Write(..))));
    assert!(!folder.hosts().unwrap().contains("192.0.2.1"));
}

#[test]
fn only_a_later_revocation_clears_the_record_of_a_removal() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    let authority = folder.create(&[]).unwrap();
    let install = |number, oldest_valid| {
        folder.install(&authority.issue(Generation { number, oldest_valid }).unwrap()).unwrap()
    };
    let note = |revision, ids: &[u32]| {
        let anchors = ids.iter().map(|&id| (AnchorId(id), format!("mesh{id}"))).collect();
        folder.note_survivors(Some(Survivors { anchors, revision })).unwrap()
    };
    let recorded = || folder.survivors().map(|it| Vec::from_iter(it.keys().map(|id| id.0)));
    note(1, &[0, 1]);
    folder.note_survivors(None).unwrap();
    note(1, &[0, 2]);
    install(1, 0);
    assert_eq!(recorded(), Some(vec![0]));

    install(2, 1);
    note(1, &[0, 2]);
    assert_eq!(recorded(), None);
    // This removal comes between the two steps of a revocation, whose first the server has had.
    install(3, 1);
    note(2, &[0, 2]);
    install(4, 3);
    assert_eq!(recorded(), Some(vec![0, 2]));
}

#[test]
fn a_gateways_own_file_gives_a_founding_its_revocations_and_no_key() {
    let (_root, folder, _) = folder();
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| key(name, Kind::OperatorKey));
    folder.set_export(export_of(0, [ann.clone(), bob.clone(), key("app", Kind::ApiKey)])).unwrap();
    let export = export_of(0, [ann.clone(), bob.revoked(), cy.clone()]);
    let heard = KnownKeys { export, ..KnownKeys::default() };
    folder.set_gateway_keys(&KnownKeys::default(), &heard).unwrap();
    assert_eq!(Keyring::from(folder.gateway_keys_at_start().unwrap()).grants(), [ann.clone(), cy]);
    assert_eq!(folder.close().unwrap().keys.in_force(), [key("app", Kind::ApiKey), ann]);
}

/// A gateway's keyring, which is recorded in its folder after every step.
struct Gateway {
    folder: Folder,
    keys: Keyring,
    recorded: KnownKeys,
}

impl Gateway {
    fn start(folder: &Folder) -> Self {
        let keys = folder.gateway_keys_at_start().unwrap().into();
        Self { folder: folder.clone(), keys, recorded: folder.gateway_keys() }
    }

    fn follow(&mut self, generation: u64, grant: &Grant, is_declined: bool) {
        let Export { ledger, keys, .. } = export_of(generation, [grant.clone()]);
        self.keys.follow(ledger, &keys);
        if is_declined {
            self.keys.drop_carried();
        }
        let now = self.keys.subscribe().borrow().clone();
        self.folder.set_gateway_keys(&self.recorded, &now).unwrap();
        self.recorded = now;
    }
}

#[test]
fn a_gateway_keeps_a_revocation_until_it_is_declined_whenever_it_restarts() {
    let app = key("app", Kind::ApiKey);
    // The ledger is rolled back, and then recovered twice.
    let generations = [0, 1, 2];
    for (restarts, declined_at) in (0..8).flat_map(|it| (0..4).map(move |at| (it, at))) {
        let (_root, folder, _) = folder();
        let mut gateway = Gateway::start(&folder);
        gateway.follow(0, &app.revoked(), false);
        gateway.keys.leave_ledger();
        for generation in generations {
            if restarts & (1 << generation) != 0 {
                gateway = Gateway::start(&folder);
            }
            let is_declined = generation >= declined_at;
            gateway.follow(generation, &app, is_declined);
            assert_eq!(gateway.keys.is_revoked(app.caller()), !is_declined);
            let imported = folder.export_with_all_revocations().unwrap().keys;
            assert!(!imported.covers(&app.revoked()), "a recovery would repeat it unasked");
        }
    }
}

#[test]
fn a_gateway_that_lags_removes_no_revocation_that_another_has_recorded_in_the_same_folder() {
    let ((_root, folder, _), app) = (folder(), key("app", Kind::ApiKey));
    let [mut ahead, mut behind] = [(); 2].map(|()| Gateway::start(&folder));
    for (generation, heard) in [(0, app.revoked()), (1, app.clone())] {
        ahead.follow(generation, &heard, false);
        behind.follow(generation, &app, false);
        assert!(Gateway::start(&folder).keys.is_revoked(app.caller()));
    }
}

const CORRUPT_FILES: [&[u8]; 4] = [b"", b"{\"is_cl", &[0; 200], b"\x80\xff"];

/// A folder whose gateway has recorded the revocation of its API key, and whose export was then replaced by `bytes`.
fn corrupt_folder(bytes: &[u8]) -> (tempfile::TempDir, Folder, Export) {
    let (root, folder, _) = folder();
    folder.edit(&KeyAction::Revoke(Kind::ApiKey.to_string())).unwrap();
    let export = Export { ledger: Some(LedgerId::default()), ..folder.export().unwrap() };
    let known = KnownKeys { export: export.clone(), ..KnownKeys::default() };
    folder.set_gateway_keys(&KnownKeys::default(), &known).unwrap();
    fs::write(root.path().join("keys.json"), bytes).unwrap();
    (root, folder, export)
}

#[test]
fn a_gateway_starts_beside_corrupt_keys() {
    for (_root, folder, lost) in CORRUPT_FILES.map(corrupt_folder) {
        assert!(matches!(folder.export(), Err(Error::Damaged(..))));
        let with_no_operator = KnownKeys {
            export: Export::default(),
            carried: lost.revocations().keys,
            ..KnownKeys::default()
        };
        assert_eq!(folder.gateway_keys_at_start().unwrap(), with_no_operator);
    }
}

#[test]
fn corrupt_keys_stay_unknown_until_a_ledger_supplies_them() {
    for (_root, folder, export) in CORRUPT_FILES.map(corrupt_folder) {
        assert_eq!(folder.unless_corrupt(Folder::close).unwrap(), None);
        assert!(folder.close().is_err() && folder.export_with_all_revocations().is_err());
        assert!(folder.files_for_new_cluster(&[]).is_err());
        folder.set_export(export.clone()).unwrap();
        assert_eq!(folder.unless_corrupt(Folder::export).unwrap(), Some(export));
    }
}

#[test]
fn a_folder_with_corrupt_keys_keeps_its_gateways_revocations_for_a_founding() {
    let (_other, offered, _) = folder();
    for (_root, folder, lost) in CORRUPT_FILES.map(corrupt_folder) {
        folder.fill(&offered.files().unwrap()).unwrap();
        assert_eq!(folder.close().unwrap().revocations(), lost.revocations());
    }
}

#[test]
fn a_gateway_that_restarts_does_not_obey_a_decline_again() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path());
    folder.create(&["localhost".into()]).unwrap();
    let key = Grant::new("shop", Kind::ApiKey, KeyLimits::default(), "secret");
    let [in_force, revoked] = [key.clone(), key.revoked()].map(|it| Export::of([it]).keys);
    let (ledger, mut history) = (Some(LedgerId::default()), History::default());
    history.decline_revocations(history.new_declines([key.caller()].into()));
    let keys = Keyring::default();
    keys.follow(ledger, &revoked);
    keys.obey_declines(&history, &revoked);
    folder.set_gateway_keys(&KnownKeys::default(), &keys.subscribe().borrow()).unwrap();

    let restarted = Keyring::from(folder.gateway_keys_at_start().unwrap());
    restarted.follow(ledger, &in_force);
    restarted.obey_declines(&history, &in_force);
    assert!(restarted.is_disputed("secret"));
}
