//! What may happen to the data folder of an anchor that is not running.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const PAGE_BYTES: usize = 4_096;

/// Every file under a folder.
pub(super) fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}

/// Makes `to` hold what `from` does, and nothing else.
pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    let _ = fs::remove_dir_all(to);
    for file in files(from)? {
        let target = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        fs::copy(file, target)?;
    }
    Ok(())
}

/// Damages every file under a folder, in one of four ways that `seed` chooses.
pub(super) fn corrupt(folder: &Path, seed: u64) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    for path in files(folder)? {
        let mut bytes = fs::read(&path)?;
        // Much of a database file is empty, and damage there tests nothing.
        let mut pages = bytes.chunks_mut(PAGE_BYTES).filter(|page| page.iter().any(|&b| b != 0));
        let Some(first) = pages.next() else { continue };
        match seed % 4 {
            0 => bytes.truncate(rng.random_range(0..bytes.len())),
            1 => rng.fill(first),
            2 => pages.filter(|_| rng.random_bool(0.1)).for_each(|page| page.fill(0)),
            _ => pages.step_by(3).for_each(|page| {
                page[rng.random_range(0..page.len())] ^= 1 << rng.random_range(0..8);
            }),
        }
        fs::write(&path, bytes)?;
    }
    Ok(())
}
