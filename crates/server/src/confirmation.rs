//! Asks the operator before an order that may lose something.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};

/// Fails unless the operator agrees to `action`, or has `agreed` already with `--yes`.
pub(crate) fn confirm(action: &str, agreed: bool) -> Result<()> {
    if agreed {
        return Ok(());
    }
    let answer = ask(&format!("Type yes to {action}"))?;
    ensure!(answer == "yes", "nothing was changed; answer yes, or pass --yes");
    Ok(())
}

/// The line that the operator types after `prompt`.
pub(crate) fn ask(prompt: &str) -> Result<String> {
    print!("{prompt}: ");
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim().into())
}

/// Whether a person can answer a question that `--yes` does not.
pub(crate) fn is_at_terminal() -> bool {
    io::stdin().is_terminal() && io::stdout().is_terminal()
}
