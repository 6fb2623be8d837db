//! The rule by which one backup replaces another: the new one must have all that the earlier one has.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use protocol::usage::latest_copies;
use secrets::{Export, SavedUsage, hosts_in, is_later};
use toml::Table;

use super::backup_file::{Backup, Certificates};
use super::differences::first_difference;
use super::environment;
use super::installation::{self, JOIN_TOKEN, OPERATOR_KEY, SETTINGS};
use super::named_files::SavedFile;
use super::restrictions::Restrictions;

/// Returns `new` with whatever can be carried over from `earlier`. Fails if anything else would be lost,
/// as when a server was set up anew, was restored from an old image, or has missed a revocation.
pub(super) fn succeed(earlier: &Backup, mut new: Backup) -> Result<Backup> {
    // No `..` in this pattern, so that a new field does not compile until it is compared or carried over.
    let Backup {
        made_at_s: _,
        is_current: _,
        export: Export { ledger, keys, page },
        peer_access,
        daily_totals: SavedUsage(totals),
        terminals,
        embedding_models,
        model_settings,
        has_old_model_settings: _,
        histories,
        server,
        anchors,
        rest_of_service,
        former_members,
        certificates: Certificates { authority, anchor, gateway },
        authority_key,
        files,
    } = earlier;

    let identity = new.identity()?;
    ensure!(
        identity.has_authority(&link::certificate_in(authority)?),
        "it is a backup of another cluster"
    );
    ensure!(
        !is_later(identity.verify(anchor)?, new.generation()?)
            && hosts_in(gateway).is_subset(&hosts_in(&new.certificates.gateway)),
        "it has certificates that this server lacks, so this one has missed a rotation or a revocation"
    );
    // A revision orders only its own history, and only a ledger that had something can show that it was removed.
    let is_same_ledger = new.export.ledger == *ledger;
    let is_continued = |cluster| new.histories.continue_that_of(histories, cluster);
    let own_page = &new.export.page;
    let has_later_page = match ledger.and_then(|it| is_continued(it.cluster)) {
        Some(is_continued) => is_continued && own_page.revision > page.revision,
        None => own_page.follows(page),
    };
    let had_terminals = match histories.0.is_empty() {
        true => is_same_ledger,
        false => histories.0.keys().all(|it| is_continued(*it) == Some(true)),
    };
    ensure!(
        new.export.keys.covers_all(keys) && (has_later_page || own_page.includes(page)),
        "it has keys, revocations or page settings that this server lacks. If the server was restored \
         from an old copy, look in `draftmesh secrets list` for revoked keys that work again"
    );
    // It is not carried over, since the operator may have moved it in order to keep it out of backups.
    ensure!(
        authority_key.is_none() || new.authority_key.is_some(),
        "it has the authority's key, which this server lacks"
    );
    if let Some((name, value)) = restrictions(earlier)?.beyond(restrictions(&new)?).first() {
        bail!("it has `{name} = \"{value}\"`, which this server lacks");
    }
    if let Some((name, value)) =
        Restrictions::from(*peer_access).beyond(new.peer_access.into()).first()
    {
        bail!("it has `{name} = \"{value}\"`, which no longer binds the service");
    }
    let is_replaced = server.as_ref().zip(new.server.as_ref()).is_some_and(|(old, new)| old != new);
    if is_replaced
        || installation::own_name(&settings(earlier)?) != installation::own_name(&settings(&new)?)
    {
        check_other_servers_files(earlier, &new)?;
    }

    let present = restrictions(&new)?;
    carry_over(files, &mut new);
    if let Some((name, value)) = present.beyond(restrictions(&new)?).first() {
        bail!(
            "it has a file `{}` that this server lacks, which would override `{name} = \"{value}\"`",
            environment::FILE
        );
    }
    new.daily_totals.0 =
        latest_copies(new.daily_totals.0.into_iter().chain(totals.iter().cloned()));
    new.embedding_models =
        embedding_models.clone().into_iter().chain(new.embedding_models).collect();
    new.has_old_model_settings = new.model_settings.is_none() && model_settings.is_some();
    new.model_settings = new.model_settings.or(model_settings.clone());
    new.terminals.carry_over(terminals, had_terminals);
    if new.histories.0.is_empty() {
        new.histories = histories.clone();
    }
    let members = anchors.iter().chain(rest_of_service).chain(former_members);
    let former =
        members.filter(|it| !new.anchors.contains(it) && !new.rest_of_service.contains(it));
    new.former_members = former.cloned().collect();
    Ok(new)
}

fn settings(backup: &Backup) -> Result<Table> {
    Ok(backup.text_of(SETTINGS).parse()?)
}

pub(super) fn restrictions(backup: &Backup) -> Result<Restrictions> {
    Ok(Restrictions::of(&settings(backup)?, backup.text_of(environment::FILE)))
}

/// On one server, a file that differs has been edited since. Between two, either version may be the later.
fn check_other_servers_files(earlier: &Backup, new: &Backup) -> Result<()> {
    if let Some(name) = first_difference(&settings(earlier)?, &settings(new)?) {
        bail!("it is another server's, and has a setting of `{name}` that this server lacks");
    }
    for (name, file) in &earlier.files {
        ensure!(
            [SETTINGS, OPERATOR_KEY, JOIN_TOKEN].contains(&name.as_str())
                || new.files.get(name).is_none_or(|own| own.text.lines().eq(file.text.lines())),
            "it is another server's, and has a version of {name} that this server lacks"
        );
    }
    Ok(())
}

fn carry_over(files: &BTreeMap<String, SavedFile>, new: &mut Backup) {
    let is_key_in_force = |file: &SavedFile| new.export.keys.find(file.text.trim()).is_some();
    for (name, file) in files {
        if new.files.get(name).is_none_or(|own| is_key_in_force(file) && !is_key_in_force(own)) {
            eprintln!("Keeping the earlier backup's {name}, which this server lacks.");
            new.files.insert(name.clone(), file.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use link::Generation;
    use secrets::{Authority, Grant, KeyLimits, Kind};

    use super::*;
    use crate::setup::backup_file::tests::backup;

    fn with_file(mut backup: Backup, name: &str, text: &str) -> Backup {
        backup.files.insert(name.into(), SavedFile { text: text.into(), is_public: true });
        backup
    }

    fn of_server(backup: &Backup, id: u32, more: &str) -> Backup {
        let settings = format!("[anchor]\nid = {id}\naddress = 'mesh{id}:7400'\n{more}");
        with_file(backup.clone(), SETTINGS, &settings)
    }

    #[test]
    fn a_file_that_is_carried_over_never_loosens_a_setting() {
        let variable = format!("{}=trusted", environment::PRIVACY);
        let plain = backup();
        let earlier = with_file(of_server(&plain, 0, ""), environment::FILE, &variable);
        for id in [0, 1] {
            let refusal =
                succeed(&earlier, of_server(&plain, id, "privacy = 'private'")).unwrap_err();
            assert!(refusal.to_string().contains("would override"), "{refusal}");
        }
    }

    #[test]
    fn certificates_give_way_only_to_a_later_revocation_or_a_later_issue_with_all_their_names() {
        let mut authority = Authority::new(&[]).unwrap();
        let mut backups = Vec::new();
        for hosts in
            [vec![], vec!["10.0.0.1".into()], vec!["10.0.0.1".into(), "*.chat.example".into()]]
        {
            authority.set_hosts(&hosts).unwrap();
            for (rank, (number, oldest_valid)) in
                [(0, 0), (9, 0), (5, 4), (6, 4)].into_iter().enumerate()
            {
                let issued = authority.issue(Generation { number, oldest_valid }).unwrap();
                let secrets::Certificates { authority, anchor, gateway, .. } = issued;
                let certificates = Certificates { authority, anchor, gateway };
                backups.push((rank, hosts.len(), Backup { certificates, ..backup() }));
            }
        }
        for (rank, names, earlier) in &backups {
            for (new_rank, new_names, new) in &backups {
                let has_all = new_rank >= rank && new_names >= names;
                assert_eq!(succeed(earlier, new.clone()).is_ok(), has_all);
            }
        }
    }

    #[test]
    fn another_page_with_as_many_edits_does_not_replace_a_backup() {
        let earlier = backup();
        let mut new = earlier.clone();
        new.export.page.system_prompt = "Be brief.".into();
        assert!(succeed(&earlier, new.clone()).is_err());
        new.export.page.revision += 1;
        assert_eq!(succeed(&earlier, new.clone()).unwrap(), new);
    }

    #[test]
    fn only_the_same_server_may_change_a_setting_or_a_file_and_none_may_loosen_a_restriction() {
        let base = backup();
        for (before, after, on_same, on_other) in [
            ("", "max-peers = 7", true, true),
            ("max-peers = 7", "", true, false),
            ("max-peers = 7", "max-peers = 8", true, false),
            ("privacy = 'trusted'", "privacy = 'private'", true, true),
            ("privacy = 'private'", "", false, false),
            ("share-model = 'none'", "share-model = 'copy'", false, false),
        ] {
            let replaces =
                |id| succeed(&of_server(&base, 0, before), of_server(&base, id, after)).is_ok();
            assert_eq!([replaces(0), replaces(1)], [on_same, on_other], "{before} to {after}");
        }
        let with_template = |id, text| with_file(of_server(&base, id, ""), "chat.jinja", text);
        assert!(succeed(&with_template(0, "old"), with_template(0, "new")).is_ok());
        assert!(succeed(&with_template(0, "old"), with_template(1, "new")).is_err());
    }

    #[test]
    fn a_replacement_under_a_servers_name_is_another_server() {
        let base = backup();
        let made_by = |server: &str, more| Backup {
            server: Some(server.into()),
            ..of_server(&base, 0, more)
        };
        let earlier = made_by("lost", "max-peers = 7");
        assert!(succeed(&earlier, made_by("lost", "")).is_ok());
        assert!(succeed(&earlier, made_by("new", "max-peers = 7")).is_ok());
        assert!(succeed(&earlier, made_by("new", "")).is_err());
    }

    #[test]
    fn missing_files_a_working_key_and_members_addresses_are_carried_over() {
        let mut base = backup();
        base.export.keys.merge([Grant::new(
            "ann",
            Kind::OperatorKey,
            KeyLimits::default(),
            "good",
        )]);
        let mut earlier = with_file(
            with_file(of_server(&base, 0, ""), JOIN_TOKEN, "token"),
            OPERATOR_KEY,
            "good",
        );
        earlier.anchors.push("mesh9:7400".into());
        let new = with_file(of_server(&base, 1, ""), OPERATOR_KEY, "secret");
        let kept = succeed(&succeed(&earlier, new.clone()).unwrap(), new).unwrap();
        assert_eq!([kept.text_of(JOIN_TOKEN), kept.text_of(OPERATOR_KEY)], ["token", "good"]);
        assert_eq!(kept.former_members, ["mesh9:7400".into()].into());
    }
}
