use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use super::*;

const MODEL: Fingerprint = Fingerprint([1; 16]);

fn digest(name: u8) -> BlockDigest {
    BlockDigest([name; 32])
}

fn copy(name: u8) -> BlockCopy {
    BlockCopy::new(&digest(name), vec![name; 300])
}

/// Writes two streams that share block 1, runs `then`, and leaves the file as a crash would.
fn crashed(folder: &Path, then: impl FnOnce(&mut HostFile)) -> PathBuf {
    let (mut host, _, running) = HostFile::open(&folder.join("running"), MODEL).unwrap();
    for (stream, index, name) in [(u128::MAX, 0, 1), (u128::MAX, 1, 2), (8, 1, 3)] {
        let (stream, parent) = (StreamId(stream), (index > 0).then_some(digest(1)));
        host.put(Block { stream, index, digest: digest(name), copy: copy(name) }, parent);
    }
    then(&mut host);
    let name = folder.join("crashed");
    fs::copy(&running.0, &name).unwrap();
    name
}

#[test]
fn after_a_crash_each_stream_has_its_blocks_but_for_those_that_were_erased() {
    let folder = tempfile::tempdir().unwrap();
    let name = crashed(folder.path(), |host| host.remove(&digest(2)));
    let (host, prefixes, deletion) = HostFile::open(&name, MODEL).unwrap();
    assert_eq!(prefixes[&StreamId(8)], [digest(1), digest(3)]);
    assert_eq!(prefixes[&StreamId(u128::MAX)], [digest(1)]);
    assert_eq!(host.get(&digest(3)), copy(3));
    assert!(!fs::read(&name).unwrap().windows(8).any(|bytes| bytes == [2; 8]));
    drop(deletion);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "an orderly exit leaves nothing");
}

#[test]
fn nothing_is_restored_for_another_model_or_after_a_torn_header() {
    let folder = tempfile::tempdir().unwrap();
    let name = crashed(folder.path(), |_| {});
    assert!(HostFile::open(&name, Fingerprint([2; 16])).unwrap().1.is_empty());
    let tear = |host: &mut HostFile| host.file.write_all_at(&[0; 40], host.offset(0) + 60).unwrap();
    let (host, prefixes, _) = HostFile::open(&crashed(folder.path(), tear), MODEL).unwrap();
    assert!(prefixes.is_empty() && host.slots.is_empty());
}

#[test]
fn a_block_that_a_crash_left_half_written_is_erased_at_the_next_start() {
    let folder = tempfile::tempdir().unwrap();
    let interrupt =
        |host: &mut HostFile| host.file.write_all_at(&CHANGING, host.offset(2)).unwrap();
    let name = crashed(folder.path(), interrupt);
    let _open = HostFile::open(&name, MODEL).unwrap();
    assert!(!fs::read(&name).unwrap().windows(40).any(|bytes| bytes == [3; 40]));
}

#[test]
#[cfg(target_os = "linux")]
fn a_block_for_which_the_file_has_no_room_leaves_no_part_there() {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    let folder = tempfile::tempdir().unwrap();
    let (mut host, ..) = HostFile::open(&folder.path().join("full"), MODEL).unwrap();
    host.file = memfd_create("full", MemfdFlags::ALLOW_SEALING).unwrap().into();
    host.file.set_len(4 << 20).unwrap();
    fcntl_add_seals(&host.file, SealFlags::GROW).unwrap();
    let copy = BlockCopy::new(&digest(9), vec![9; 5 << 20]);
    let block = Block { stream: StreamId(1), index: 0, digest: digest(9), copy: copy.clone() };
    host.put(block, None);
    assert!(host.get(&digest(9)) == copy);
    let mut bytes = Vec::new();
    host.file.read_to_end(&mut bytes).unwrap();
    assert!(bytes[RECORD_BYTES..].iter().all(|&byte| byte == 0));
}

#[test]
fn the_stale_file_of_an_anchor_that_never_came_back_is_deleted_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let leave = |name, age| {
        let file = lock(&folder.path().join(name)).unwrap();
        file.set_modified(SystemTime::now() - age).unwrap();
        file
    };
    drop((leave("stale.kv", 2 * STALE_AFTER), leave("fresh.kv", Duration::ZERO)));
    drop(leave("other.txt", 2 * STALE_AFTER));
    let _running = leave("idle.kv", 2 * STALE_AFTER);
    drop(HostFile::open(&folder.path().join("new.kv"), MODEL).unwrap());
    assert!(!folder.path().join("stale.kv").exists());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 3);
}

#[test]
fn a_file_that_others_can_write_or_that_is_in_use_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let name = crashed(folder.path(), |_| {
        assert!(HostFile::open(&folder.path().join("running"), MODEL).is_err());
    });
    fs::set_permissions(&name, Permissions::from_mode(0o666)).unwrap();
    assert!(HostFile::open(&name, MODEL).is_err());
}
