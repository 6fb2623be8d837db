//! What a secrets folder keeps, and what it lets in.

use std::fs;

use draftmesh_secrets::{Error, Folder, KeyLimits, Kind};
use link::Generation;
use protocol::AnchorId;
use protocol::maintenance::Survivors;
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
    let keyring = folder.keyring().unwrap();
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
    let keyring = folder.keyring().unwrap();
    for (secret, own) in secrets.iter().zip(KINDS) {
        for door in KINDS {
            assert_eq!(keyring.find(door, secret).is_some(), door == own);
        }
    }
}

#[tokio::test]
async fn a_keyring_follows_its_folder() {
    let (_root, folder, [key, token, _]) = folder();
    let keyring = folder.keyring().unwrap();
    let grant = keyring.find(Kind::ApiKey, &key).unwrap();
    let new_key = folder.add("new", Kind::ApiKey, KeyLimits::default()).unwrap();
    folder.revoke("api-key").unwrap();
    keyring.until_revoked(&grant).await;
    assert!(keyring.find(Kind::ApiKey, &key).is_none());
    assert!(keyring.find(Kind::ApiKey, &new_key).is_some());
    assert!(keyring.find(Kind::JoinToken, &token).is_some());
}

#[test]
fn a_slip_changes_nothing() {
    let (_root, folder, _) = folder();
    let before = folder.grants().unwrap();
    assert!(matches!(folder.create(&[]), Err(Error::Exists(_))));
    let again = folder.add("api-key", Kind::ApiKey, KeyLimits::default());
    assert!(matches!(again, Err(Error::NameTaken(_))));
    assert!(matches!(folder.revoke("api-kye"), Err(Error::NoSuchName(_))));
    assert_eq!(folder.grants().unwrap(), before);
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

#[cfg(unix)]
#[test]
fn a_gateway_that_may_not_replace_the_list_of_keys_still_records_a_revocation() {
    use std::os::unix::fs::PermissionsExt;
    let (root, folder, [api_key, ..]) = folder();
    fs::set_permissions(root.path(), fs::Permissions::from_mode(0o1775)).unwrap();
    // A folder in the place of the temporary file stops even root from replacing the list.
    let obstacle = root.path().join("grants.new");
    fs::create_dir(&obstacle).unwrap();
    folder.revoke("api-key").unwrap();
    assert!(folder.grants().unwrap().find(&api_key).is_none());

    fs::remove_dir(obstacle).unwrap();
    folder.revoke("join-token").unwrap();
    assert!(!root.path().join("gateway-grants.json").exists());
    assert!(folder.grants().unwrap().find(&api_key).is_none());
}

#[test]
fn a_list_of_grants_that_records_no_authors_is_still_read() {
    let (root, folder, _) = folder();
    let (path, grants) = (root.path().join("grants.json"), folder.grants().unwrap());
    let mut list = serde_json::to_value(&grants).unwrap();
    for grant in list.as_array_mut().unwrap() {
        grant.as_object_mut().unwrap().remove("provenance").unwrap();
    }
    fs::write(path, list.to_string()).unwrap();
    assert_eq!(folder.grants().unwrap(), grants);
}
