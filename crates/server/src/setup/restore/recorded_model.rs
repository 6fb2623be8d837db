//! Loads the model as the lost cluster did. Its ledger's record decides, since one machine's settings may be
//! those of a witness, or have missed a change of model.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cli::context::context_tokens;
use cli::models::WeightsFormat;
use toml::Table;

use crate::setup::backup_file::Backup;
use crate::setup::installation::{CONFIG, Installation};

/// The format to which `model` is to be converted.
pub(super) fn weights_format(backup: &Backup, model: Option<&Path>) -> Result<WeightsFormat> {
    let recorded = backup.model_settings.as_ref();
    let keeps_own_format = model.is_none_or(|it| it.extension().is_some_and(|it| it == "gguf"));
    ensure!(
        keeps_own_format || (recorded.is_some() && !backup.has_old_model_settings),
        "nothing was changed, since no anchor told this backup the model's format; give --weights-format \
         8-bit or 4-bit, as the lost cluster had it"
    );
    recorded.map_or(Ok(WeightsFormat::EightBit), WeightsFormat::in_settings)
}

/// Gives the `anchor`'s settings the recorded context, unless they come to that already.
pub(super) fn apply_context(backup: &Backup, model: &Path, anchor: &mut Table) -> Result<()> {
    let Some(recorded) = backup.model_settings.as_ref().and_then(|it| it.get("context-tokens"))
    else {
        return Ok(());
    };
    let recorded: u32 = recorded.parse().context("the backup's context is not a number")?;
    let number = |name| anchor.get(name).and_then(|it| u32::try_from(it.as_integer()?).ok());
    let own = match number("context-tokens") {
        Some(tokens) => tokens as usize,
        None => context_tokens(model, number("context-mib").unwrap_or(0))?,
    };
    if recorded as usize > context_tokens(model, u32::MAX)? {
        println!(
            "This is another model, which cannot have the lost cluster's context of {recorded} tokens."
        );
    } else if recorded as usize != own {
        println!("Setting `context-tokens = {recorded}`, as the lost cluster had it.");
        anchor.insert("context-tokens".into(), recorded.into());
    }
    Ok(())
}

/// Has the `anchor`'s settings name a file with the recorded chat template, or no file if none is recorded.
pub(super) fn apply_template(
    backup: &Backup,
    here: &Installation,
    anchor: &mut Table,
) -> Result<()> {
    let Some(record) = &backup.model_settings else { return Ok(()) };
    let named = anchor.remove("chat-template");
    let Some(digest) = record.get("chat-template") else {
        named.inspect(|_| println!("Leaving out `chat-template`, as the lost cluster did."));
        return Ok(());
    };
    // The restore writes only those of the backup's files that this server lacks.
    let is_recorded = |path: &String| {
        let saved =
            path.strip_prefix(CONFIG).and_then(|it| backup.files.get(it.strip_prefix('/')?));
        let text = text_file::read(here.path(path)).ok().or(saved.map(|it| it.text.clone()));
        text.is_some_and(|it| blake3::hash(it.as_bytes()).to_string() == *digest)
    };
    let present = here.path(CONFIG).read_dir().into_iter().flatten().flatten();
    let names = present.filter_map(|it| it.file_name().into_string().ok());
    let paths = names.chain(backup.files.keys().cloned()).map(|name| format!("{CONFIG}/{name}"));
    let named = named.and_then(|it| it.as_str().map(String::from));
    let path = named.into_iter().chain(paths).find(is_recorded).with_context(|| {
        format!(
            "nothing was changed, since the lost cluster had a chat template that neither the backup nor this \
             server has; put its file in {CONFIG}, or give --without-chat-template"
        )
    })?;
    anchor.insert("chat-template".into(), path.into());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::setup::backup_file::tests::backup;

    #[test]
    fn a_model_is_converted_only_to_a_format_that_the_ledger_has_told_the_backup() {
        let record = Some([("weights-format".into(), "4-bit".into())].into());
        let told = Backup { model_settings: record, ..backup() };
        let carried_over = Backup { has_old_model_settings: true, ..told.clone() };
        let format = |backup, model: &str| weights_format(backup, Some(model.as_ref())).ok();
        assert_eq!(format(&told, "owner/big"), Some(WeightsFormat::FourBit));
        for untold in [&backup(), &carried_over] {
            assert_eq!(format(untold, "owner/big"), None);
            assert!(format(untold, "big.gguf").is_some());
        }
    }
}
