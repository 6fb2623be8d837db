//! Writes settings and secrets so that a power cut leaves each file whole: as it was before the
//! call, or as it was written once the call has returned.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::path::Path;

use crate::Error;

pub(crate) const OWNER_ONLY: u32 = 0o600;
pub(crate) const OWNER_AND_GROUP: u32 = 0o640;
/// For files with no secret in them.
pub(crate) const EVERYONE: u32 = 0o644;

/// Writes a file that only its owner can read.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    write(path, text, OWNER_ONLY)
}

/// Writes a file that everyone can read.
pub fn write_public(path: &Path, text: &str) -> Result<(), Error> {
    write(path, text, EVERYONE)
}

/// Lets only its owner read a file, if it exists and its file system has permissions.
pub(crate) fn make_private(path: &Path) {
    #[cfg(unix)]
    fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(OWNER_ONLY)).ok();
    #[cfg(not(unix))]
    let _ = path;
}

/// Makes a folder, and any that are missing above it. Only their owner can write in them.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o755);
    builder.recursive(true).create(path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Whether the members of a folder's group can write in it.
#[cfg_attr(not(unix), expect(unused_variables))]
pub(crate) fn is_shared_with_group(folder: &Path) -> bool {
    #[cfg(unix)]
    return folder
        .metadata()
        .is_ok_and(|it| std::os::unix::fs::MetadataExt::mode(&it) & 0o020 != 0);
    #[cfg(not(unix))]
    return false;
}

/// Whether a file in a shared folder was made by a member of the group, and not by root or the
/// folder's owner. A symbolic link is judged by who made it, and not by what it leads to.
pub(crate) fn is_made_by_group(path: &Path) -> io::Result<bool> {
    let folder = path.with_file_name(".");
    #[cfg(unix)]
    if is_shared_with_group(&folder) {
        use std::os::unix::fs::MetadataExt;
        return Ok(![0, folder.metadata()?.uid()].contains(&path.symlink_metadata()?.uid()));
    }
    folder.metadata().map(|_| false)
}

pub(crate) fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    replace(path, text, mode).map_err(|reason| Error::Write(path.into(), reason))
}

/// Replaces a file atomically, so that a reader sees the old file or the new one, and never a part
/// of either.
fn replace(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_extension("new");
    // Remove any old temporary file first. It might be a symbolic link that the folder's owner has
    // planted, which root must not follow.
    fs::remove_file(&draft).ok();
    let mut file = create(OpenOptions::new().write(true).create_new(true), &draft, mode)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&draft, path).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    sync_name(path)
}

/// Syncs the folder that holds `path`. Otherwise a power cut could bring back an old file of that
/// name, and a revoked key with it.
fn sync_name(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path.with_file_name("."))?.sync_all() } else { Ok(()) }
}

#[cfg(unix)]
fn create(options: &mut OpenOptions, path: &Path, mode: u32) -> io::Result<File> {
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
    let file = options.mode(mode).open(path)?;
    // When root writes here, the nodes' own user and group must still be able to read it.
    let folder = path.with_file_name(".").metadata()?;
    fchown(&file, Some(folder.uid()), None).ok();
    fchown(&file, None, Some(folder.gid())).ok();
    // Set the mode again, since the user's umask may have removed permissions that are needed.
    file.set_permissions(fs::Permissions::from_mode(mode)).map(|()| file)
}

#[cfg(not(unix))]
fn create(options: &mut OpenOptions, path: &Path, _mode: u32) -> io::Result<File> {
    options.open(path)
}
