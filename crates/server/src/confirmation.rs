//! Asks the operator before an order that may lose something.

use std::io::{self, Write};

use anyhow::{Result, ensure};

/// Fails unless the operator agrees to `action`, or has `agreed` already with `--yes`.
pub(crate) fn confirm(action: &str, agreed: bool) -> Result<()> {
    if agreed {
        return Ok(());
    }
    print!("Type yes to {action}: ");
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was changed; answer yes, or pass --yes");
    Ok(())
}
