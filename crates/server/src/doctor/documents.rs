//! Whether any of the chat page's documents should be added again.

use std::path::Path;

use super::findings::Findings;

/// The secrets folder follows the ledger, so it has the texts even while no gateway answers.
pub(super) fn check(secrets: &Path, findings: &Findings) {
    let Ok(export) = secrets::Folder::at(secrets).export() else { return };
    let documents = export.page.documents.iter();
    let outdated =
        documents.filter(|(_, it)| it.text.as_deref().is_some_and(retrieval::is_outdated));
    let names = Vec::from_iter(outdated.map(|(name, _)| name.as_str())).join(", ");
    if !names.is_empty() {
        let finding = format!("release 0.4.0 may have lost or misread words in {names}");
        let fix = "add the files again, with `draftmesh documents add` or on the dashboard";
        findings.warn_if(true, "documents", finding, fix);
    }
}
