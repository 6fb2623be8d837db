//! Admission counts the whole work of prompts that are echoed and scored.

use protocol::serving::Limit;

use super::*;

/// A request to score a prompt of 8,000 tokens, which takes 2.4 s.
fn scored(stream: u128, account: u64) -> StreamRequest {
    let mut generation = Request::clone(&request(&opening(stream)).generation);
    generation.prompt = (0..8000).map(Token).collect();
    (generation.extras.echo, generation.logprobs) = (true, Some(0));
    StreamRequest {
        account: AccountId(account),
        ..StreamRequest::new(&opening(stream), generation, 0)
    }
}

#[test]
fn a_long_echo_waits_for_the_whole_of_other_accounts_echoes() {
    let mut cluster = Cluster::measured();
    assert_eq!(cluster.submit_all((0..64).map(|it| scored(it, it as u64))), 3 * 3);
}

#[test]
fn a_prompt_that_has_begun_to_echo_still_holds_up_the_next() {
    let mut cluster = Cluster::measured();
    assert_eq!(cluster.submit_all((0..9).map(|it| scored(it, 1))), 9);
    cluster.report.prefill_backlog_tokens = 3 * 3 * 7999;
    for stream in 0..9 {
        let logprobs = vec![model::Logprobs::of_first_token()];
        cluster.append(Append { logprobs, ..append(stream, 0, 0..1) });
        assert_eq!(cluster.running(stream).reply.len(), 1);
    }
    let refusal = cluster.submit(scored(9, 1)).unwrap_err();
    assert!(matches!(refusal, Refusal::Full { limit: Limit::Prefill, .. }), "{refusal:?}");
}

#[test]
fn echoed_choices_may_wait_for_one_another_but_hold_up_later_requests() {
    let mut cluster = Cluster::measured();
    assert!(cluster.submit(StreamRequest { choices: 16, ..scored(0, 1) }).is_ok());
    let refusal = cluster.submit(scored(100, 1)).unwrap_err();
    assert!(matches!(refusal, Refusal::Full { limit: Limit::Prefill, .. }), "{refusal:?}");
}
