//! Requests that are refused because of what someone else has asked for.

use protocol::serving::Limit;

use super::*;

#[test]
fn one_keys_very_long_replies_leave_room_for_half_of_the_usual_peak() {
    let admitted_beside = |long_replies| {
        let long = |stream| {
            let mut opening = opening_by(CallerId(1), stream);
            opening.chat.max_tokens = Some(7_800);
            request(&opening)
        };
        let mut cluster = Cluster::new();
        cluster.submit_all((0..long_replies).map(long));
        cluster.run(10 * SECOND, &[0, 1, 2]);
        cluster.submit_all((1000..1200).map(|n| request(&opening_by(CallerId(n), n.into()))))
    };
    assert_eq!(admitted_beside(0), 200);
    assert_eq!(admitted_beside(100), 200, "one key's long replies kept others out");
}

#[test]
fn the_first_prefill_of_a_long_system_prompt_gets_no_patron_refused() {
    let second_patron = |common_tokens: u32| {
        let report =
            LoadReport { prefill_tokens_per_s: 700.0, prefill_burst_tokens: 7e3, ..MEASURED };
        let mut cluster = Cluster::with(|cluster| cluster.report = report);
        cluster.open(&opening(9999)).unwrap();
        let question = |number: u32| {
            let opening = opening_by(CallerId::of_patron(number.into()), number.into());
            let opening = OpenStream { account: AccountId::of_address(7), ..opening };
            let prompt = [vec![Token(0); common_tokens as usize], vec![Token(number); 20]];
            let mut request = request_with(&opening, prompt.concat());
            request.cache_scope.common_tokens = common_tokens;
            request
        };
        cluster.submit(question(1)).unwrap();
        cluster.submit(question(2))
    };
    second_patron(20).unwrap();
    let answer = second_patron(2_000);
    let is_charged = matches!(answer, Err(Refusal::Full { limit: Limit::AddressPrefill, .. }));
    assert!(!is_charged, "the address was charged for the operator's prompt");
    answer.unwrap();
}

#[test]
fn the_usual_peak_of_streams_is_reached_whatever_one_key_has_asked_for() {
    let shapes = [(20, 1_024), (20, 4_096), (20, 8_000), (1_500, 800), (7_000, 1_000)];
    for ((prompt_tokens, max_tokens), choices) in
        shapes.into_iter().flat_map(|it| [(it, 1), (it, 16)])
    {
        let large = |number: u32| {
            let mut opening = opening_by(CallerId(1), u128::from(number) << 32);
            (opening.choices, opening.chat.max_tokens) = (choices, Some(max_tokens));
            request_with(&opening, vec![Token(number); prompt_tokens])
        };
        let mut cluster = Cluster::new();
        let own = cluster.submit_all((1..=400 / u32::from(choices)).map(large));
        let others = cluster.open_many(2, 1000..1400);
        assert!(own >= 64 && own + others >= 400, "{own} of {max_tokens} tokens, and {others}");
    }
}

#[test]
fn an_address_is_charged_for_its_own_text_whatever_the_length_of_the_system_prompt() {
    for common_tokens in [0, 128, 1_024, 4_096] {
        let report = LoadReport { prefill_burst_tokens: 1e6, ..MEASURED };
        let mut cluster = Cluster::with(|cluster| cluster.report = report);
        cluster.open(&opening(9999)).unwrap();
        let document = |number: u32| {
            let opening = opening_by(CallerId::of_patron(number.into()), number.into());
            let opening = OpenStream { account: AccountId::of_address(7), ..opening };
            let prompt = [vec![Token(0); common_tokens as usize], vec![Token(number); 2_048]];
            let mut request = request_with(&opening, prompt.concat());
            request.cache_scope.common_tokens = common_tokens;
            request
        };
        let admitted = (1..30).filter(|&number| cluster.submit(document(number)).is_ok()).count();
        assert_eq!(admitted, 10, "beside {common_tokens} tokens of the operator's");
    }
}
