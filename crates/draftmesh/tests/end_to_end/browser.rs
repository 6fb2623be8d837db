//! The pages in headless Chromium and Firefox, against `up`. The tests themselves are in `browser/`.

use std::path::Path;
use std::process::Command;

fn run(file: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/browser");
    assert!(
        folder.join("node_modules").exists(),
        "run scripts/test, which installs what is needed"
    );
    let mut node = Command::new("node");
    node.arg(file).current_dir(folder).env("DRAFTMESH", env!("CARGO_BIN_EXE_draftmesh"));
    let output = node.output().expect("run scripts/test, which installs Node.js");
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
}

#[test]
fn the_chat_page_serves_a_patron_through_reloads_and_failures() {
    run("chat.test.js");
}

#[test]
fn the_chat_page_is_the_operators_own_and_safe_on_a_shared_terminal() {
    run("page.test.js");
}

#[test]
fn the_chat_page_leaves_nothing_for_the_next_patron() {
    run("leaving.test.js");
}

#[test]
fn the_chat_page_loses_no_text_and_says_what_is_wrong() {
    run("typing.test.js");
}

#[test]
fn the_dashboard_takes_documents_and_the_chat_page_shows_their_passages() {
    run("documents.test.js");
}

#[test]
fn a_web_page_gives_the_words_that_a_browser_shows() {
    run("web_pages.test.js");
}

#[test]
fn replies_keep_their_sources_while_documents_change_and_nodes_fail() {
    run("documents_under_faults.test.js");
}

#[test]
fn the_dashboards_forms_do_what_was_meant_or_say_why_not() {
    run("forms.test.js");
}

#[test]
fn the_dashboard_loses_no_operators_edit() {
    run("editing.test.js");
}

#[test]
fn the_dashboard_says_nothing_untrue_of_terminals_or_in_an_outage() {
    run("figures.test.js");
}

#[test]
fn no_chat_begins_without_consent_to_the_present_terms() {
    run("terms.test.js");
}

#[test]
fn the_assistant_gets_a_patrons_files_and_only_the_passages_that_belong() {
    run("context.test.js");
}

#[test]
fn the_demo_page_works_with_a_witness_and_with_cells() {
    run("demo_layouts.test.js");
}

#[test]
fn the_demo_page_races_and_breaks_the_real_cluster() {
    run("demo.test.js");
}

#[test]
fn the_dashboard_and_status_tell_the_operator_what_is_happening() {
    run("operator.test.js");
}

#[test]
fn the_dashboard_and_status_show_a_service_and_each_of_its_cells() {
    run("cells.test.js");
}

#[test]
fn the_dashboard_shows_the_daily_totals_and_saves_them_as_csv() {
    run("usage.test.js");
}

#[test]
fn the_chat_page_goes_on_while_the_directory_is_down() {
    run("directory.test.js");
}

#[test]
fn stop_and_private_hold_in_every_copy_of_a_chat() {
    run("duplicates.test.js");
}

#[test]
fn the_pages_work_beside_a_gateway_of_another_release() {
    run("upgrade.test.js");
}

#[test]
fn the_chat_page_serves_a_real_model_in_firefox() {
    run("firefox.test.js");
}

#[test]
fn a_chat_goes_on_past_the_context_on_the_page_and_in_every_api() {
    run("long.test.js");
}

#[test]
fn the_chat_page_reads_a_patrons_file_or_says_why_not() {
    run("files.test.js");
}

#[test]
fn the_chat_page_asks_each_patron_anew_for_a_language_and_consent() {
    run("arriving.test.js");
}

#[test]
fn a_discarded_tab_keeps_a_real_models_reply_until_the_chat_is_ended() {
    run("discarded.test.js");
}

#[test]
fn the_dashboard_divides_a_real_models_chats_at_midnight() {
    run("midnight.test.js");
}

#[test]
#[ignore = "it downloads and runs a model of 3 billion weights"]
fn the_chat_page_shows_a_real_models_reasoning() {
    run("thinking.test.js");
}
