//! The commit that the programs are built from.
//!
//! Each program includes this file itself. In a library or a build script, it would have every test
//! built again after each commit.

use git_version::git_version;

const NO_COMMIT: &str = "not built from git";

/// Git also finds a repository that merely encloses an unpacked archive. Ours is the one that tracks
/// this file, and has it at the same path from its root.
const IS_OUR_REPOSITORY: bool =
    !git_version!(args = ["--always", "HEAD:./src/commit.rs"], fallback = "").is_empty()
        && !git_version!(args = ["--always", "HEAD:crates/draftmesh/src/commit.rs"], fallback = "")
            .is_empty();

const HEAD: &str = git_version!(
    args = ["--always", "--dirty", "--abbrev=10", "--exclude=*"],
    prefix = "commit ",
    fallback = NO_COMMIT,
);

pub(crate) const COMMIT: &str = if IS_OUR_REPOSITORY { HEAD } else { NO_COMMIT };
