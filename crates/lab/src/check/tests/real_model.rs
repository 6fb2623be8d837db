//! The allowances for a real model's speed.

use super::*;

/// What is broken by a real model that prefills 400 tokens a second, and so 100 for each caller.
fn broken_by_real_model(chats: impl Into<Vec<Chat>>, faults: &[Fault]) -> Vec<Rule> {
    let mut history = history(chats, faults);
    history.setup.prefill_tokens_per_s = 400.try_into().ok();
    broken_in(&history)
}

/// A stock client whose prompt is taken for `tokens`, and who has its whole reply at this time.
fn served_at(tokens: usize, at: Millis) -> Chat {
    let mut chat = chat(Behaviour::Stock, [Attempt { sent: 0, ..paced([at; 4]) }]);
    chat.body = serde_json::json!({"stream": true, "messages": "a".repeat(3 * tokens - 2)});
    chat
}

#[test]
fn a_real_model_may_pause_for_two_seconds_when_an_anchor_fails_and_for_one_otherwise() {
    let during = |harm| vec![fault(harm, 0, 9_000)];
    for (faults, limit) in
        [(vec![], 1_000), (during(Harm::Peers), 1_000), (during(Harm::OneAnchor), 2_000)]
    {
        for (gap, expected) in [(limit, &[][..]), (limit + 1, &[Rule::ShortGaps])] {
            let stock = chat(Behaviour::Stock, [Attempt { sent: 0, ..paced([0, 0, gap, gap]) }]);
            assert_eq!(broken_by_real_model([stock], &faults), expected);
        }
    }
}

#[test]
fn a_real_models_unstreamed_reply_gets_time_for_its_real_length_at_a_speed_that_the_run_bears_out()
{
    // The streamed reply takes 100 ms a token until a fault, and the other has 800 tokens or 100.
    let is_late = |given: u32, tokens, took| {
        let streamed = chat(Behaviour::Stock, [paced([0, 100, 200, 900])]);
        let (token_ids, (text, finish_reason, extras)) = (vec![1; tokens], Default::default());
        let whole = Some(Reply { token_ids, text, finish_reason, extras });
        let attempt =
            Attempt { whole, ending: Ending::Done, ended: took, ..answered(0, None, 200) };
        let faults = [fault(Harm::OneAnchor, 300, 400)];
        let mut history = history([streamed, chat(Behaviour::Stock, [attempt])], &faults);
        history.setup.prefill_tokens_per_s = 400.try_into().ok();
        history.setup.tpot_ms = given.try_into().ok();
        broken_in(&history).contains(&Rule::Finishes)
    };
    for (given, tokens, limit) in
        [(100, 800, 125_000), (600, 800, 125_000), (80, 800, 109_000), (100, 100, 90_000)]
    {
        assert!(!is_late(given, tokens, limit) && is_late(given, tokens, limit + 1));
    }
}

#[test]
fn a_real_models_first_token_may_be_late_only_by_its_own_prefill() {
    assert_eq!(broken_by_real_model([served_at(500, 6_000)], &[]), []);
    assert_eq!(broken_by_real_model([served_at(500, 6_001)], &[]), [Rule::ShortGaps]);
}

#[test]
fn a_real_model_may_refuse_only_a_caller_whose_own_prompts_fill_the_queues() {
    let refusal = |tokens, caller, at| {
        let refused = Chat { caller, ..chat(Behaviour::Stock, [answered(at, None, 429)]) };
        broken_by_real_model([served_at(tokens, 6_000), refused], &[])
    };
    assert_eq!(refusal(1_001, 0, 100), []);
    for broken in [refusal(1_000, 0, 100), refusal(1_001, 1, 100), refusal(1_001, 0, 6_001)] {
        assert_eq!(broken, [Rule::Available]);
    }
}
