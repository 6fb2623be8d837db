use std::panic::catch_unwind;
use std::sync::Arc;

use protocol::integrity::is_damage;

use super::*;
use crate::upstream::fixtures::upstream;

#[tokio::test]
async fn requests_share_one_copy_of_the_page() {
    let shared = &upstream().shared;
    assert!(Arc::ptr_eq(&shared.page(), &shared.page()));
}

#[test]
fn a_chat_verifies_the_system_prompt_and_not_the_logo() {
    let mut page = KnownPage::new(Page { system_prompt: "Be kind.".into(), ..Page::default() });
    page.settings.damage().logo = "altered".into();
    assert_eq!(page.system_prompt(), "Be kind.");
    page.system_prompt.damage().push('!');
    assert!(catch_unwind(|| page.system_prompt()).is_err_and(|payload| is_damage(&*payload)));
}
