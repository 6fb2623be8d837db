//! Requests that are refused because of what someone else has asked for.

use protocol::serving::Limit;

use super::*;

#[test]
#[should_panic(expected = "one key's long replies kept others out")]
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
#[should_panic(expected = "the address was charged for the operator's prompt")]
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
