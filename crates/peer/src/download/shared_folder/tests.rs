use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::time::SystemTime;

use super::*;

const FILE: ModelFile = ModelFile { digest: [7; 32], bytes: 5 };

/// Makes a subfolder that was last used at this time.
fn used_at(path: &Path, time: SystemTime) {
    fs::create_dir(path).unwrap();
    File::create(path.join(LAST_USE)).unwrap().set_modified(time).unwrap();
}

async fn use_and_write(shared: &SharedFolder) {
    shared.note_use(FILE).await;
    shared.write(FILE, 0, [1; 32], b"piece".into()).await;
}

#[tokio::test]
async fn old_subfolders_are_deleted_whatever_time_another_claims() {
    // Unlike most file systems, this one stores any time.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let end_of_time = SystemTime::UNIX_EPOCH + Duration::from_secs(i64::MAX as u64 - 1);
    let [future, old] = ["future.pieces", "old.pieces"].map(|name| folder.path().join(name));
    used_at(&future, end_of_time);
    used_at(&old, SystemTime::now() - 2 * KEPT_FOR);
    let shared = SharedFolder::new(folder.path().into());
    shared.note_use(FILE).await;
    assert!(!shared.has_warned.load(Ordering::Relaxed));
    assert!(future.exists() && !old.exists());
}

#[tokio::test]
async fn a_linked_subfolder_is_neither_written_nor_read_nor_emptied() {
    let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let own = elsewhere.path().join("own");
    used_at(&own, SystemTime::UNIX_EPOCH);
    fs::write(own.join("0"), "mine").unwrap();
    let shared = SharedFolder::new(folder.path().into());
    symlink(&own, folder.path().join("old.pieces")).unwrap();
    shared.note_use(FILE).await;
    fs::remove_dir_all(shared.subfolder(FILE)).unwrap();
    symlink(&own, shared.subfolder(FILE)).unwrap();
    use_and_write(&shared).await;
    assert_eq!(fs::read(own.join("0")).unwrap(), b"mine");
    assert_eq!(own.join(LAST_USE).metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
    assert!(shared.read(FILE, 0).await.is_none() && shared.find(&[FILE]).await.is_empty());
}

#[tokio::test]
async fn a_linked_piece_is_replaced_and_not_followed() {
    let folder = tempfile::tempdir().unwrap();
    let (shared, own) = (SharedFolder::new(folder.path().into()), folder.path().join("own"));
    fs::write(&own, "mine").unwrap();
    shared.note_use(FILE).await;
    symlink(&own, shared.subfolder(FILE).join("0")).unwrap();
    assert_eq!(shared.read(FILE, 0).await, None);
    use_and_write(&shared).await;
    assert_eq!(fs::read(own).unwrap(), b"mine");
    assert_eq!(sealing::open([1; 32], shared.read(FILE, 0).await.unwrap()).unwrap(), b"piece");
}

#[tokio::test]
async fn a_folder_that_appears_during_a_download_gets_the_later_pieces() {
    let parent = tempfile::tempdir().unwrap();
    let shared = SharedFolder::new(parent.path().join("drive"));
    use_and_write(&shared).await;
    fs::create_dir(&shared.path).unwrap();
    shared.write(FILE, 0, [1; 32], b"piece".into()).await;
    assert_eq!(shared.find(&[FILE]).await, [FILE.digest]);
}
