//! The commit that the programs are built from.
//!
//! Each program includes this file itself. In a library or a build script, it would have every test
//! built again after each commit.

pub(crate) const COMMIT: &str = git_version::git_version!(
    args = ["--always", "--dirty", "--abbrev=10", "--exclude=*"],
    prefix = "commit ",
    fallback = "not built from git",
);
