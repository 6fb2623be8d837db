//! Where an anchor keeps the copies of KV blocks that outlive a crash.

use std::io;
use std::path::{Path, PathBuf};

/// The folder, unless `--shared-memory` names another.
pub const USUAL_FOLDER: &str = "/dev/shm";

/// The file is named after the data folder, which is the same at every start and is no other anchor's.
pub fn host_file(folder: &Path, data: &Path) -> io::Result<PathBuf> {
    let name = blake3::hash(std::path::absolute(data)?.as_os_str().as_encoded_bytes()).to_hex();
    Ok(folder.join(&name[..16]).with_extension("draftmesh-kv"))
}
