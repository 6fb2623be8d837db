//! How a session ends a reply, on machines whose speed the tests supply.

use super::*;

/// Whether a reply gets its first mask, if compiling takes `compile_time` and the mask has this usage.
/// Also returns the most time that a call was allowed. If `returns_late`, a call that exceeds its time
/// still returns, as one does that ends between two of the worker's checks.
fn first_mask(compile_time: Duration, mask: Usage, returns_late: bool) -> (bool, Duration) {
    let mut session = Session::new("start: /a+/", GrammarLimits::new(2));
    let mut longest = Duration::ZERO;
    session.ask([Vec::new()]);
    while let Some((request, call)) = session.next_call() {
        let next = serde_json::from_str(r#"{"mask": [2], "forced": []}"#).unwrap();
        let (response, usage) = match request {
            Request::Advance { .. } => (Response::Answers(vec![Some(next)]), mask),
            _ => (Response::Done, Usage { cpu_time: compile_time, ..Usage::default() }),
        };
        // The work is spread evenly over the time, and the limit that is reached first stops the call.
        let time_share = call.limits.cpu_time.div_duration_f64(usage.cpu_time);
        let outcome = match call.limits.work as f64 / usage.work as f64 {
            work_share if work_share < time_share.min(1.0) => Err(Stopped::OutOfWork),
            _ if time_share < 1.0 && !returns_late => Err(Stopped::OutOfTime),
            _ => Ok((response, usage)),
        };
        longest = longest.max(call.limits.cpu_time);
        session.settle(call, outcome, 0);
    }
    (session.answer(&[]).is_some(), longest)
}

fn gets_a_mask(cpu_time: Duration, work: u64) -> bool {
    first_mask(Duration::ZERO, Usage { cpu_time, work, heap_growth: 0 }, false).0
}

#[test]
fn a_reply_ends_alike_on_a_machine_that_is_a_fifth_slower() {
    let time = Duration::from_secs(1);
    for returns_late in [false, true] {
        let usages = [time, time * 6 / 5].map(|cpu_time| Usage { cpu_time, ..Usage::default() });
        let masks = usages.map(|usage| first_mask(Duration::ZERO, usage, returns_late).0);
        assert_eq!(masks, [true, true], "the machine's speed decided how the reply ended");
    }
}

#[test]
fn the_work_of_a_mask_decides_how_a_reply_ends_however_long_it_takes() {
    for time in [1, 1_000, 1_200, 5_000, 600_000].map(Duration::from_millis) {
        let masks = [50_000_000, 60_000_000].map(|work| gets_a_mask(time, work));
        assert_eq!(masks, [true, false], "in {time:?}");
    }
}

#[test]
fn a_slow_machine_gets_time_to_compile_a_grammar_but_not_much_more_than_it_needs() {
    for time in [2, 20, 200].map(Duration::from_secs) {
        let (has_mask, longest) = first_mask(time, Usage::default(), false);
        assert!(has_mask && longest < 4 * time, "{longest:?} for {time:?}");
    }
}

#[test]
fn a_reply_that_has_needed_an_extension_is_not_taken_for_one_that_only_rebuilds() {
    let mut session = Session::new("start: /a+/", GrammarLimits::new(2));
    let mut settle = |outcome: Result<Response, Stopped>| {
        session.ask([Vec::new()]);
        let (_, call) = session.next_call().unwrap();
        session.settle(call, outcome.map(|response| (response, Usage::default())), 0);
        if session.answer(&[]).is_some() {
            session.consume(&[Token(1)]);
        }
        session.is_extended()
    };
    let mask = serde_json::from_str(r#"{"mask": [2], "forced": []}"#).unwrap();
    let late = || Err(Stopped::OutOfTime);
    let outcomes = [late(), late(), Ok(Response::Done), Ok(Response::Answers(vec![mask])), late()];
    assert_eq!(outcomes.map(&mut settle), [false, true, true, false, true]);
}

#[test]
fn a_reply_gets_its_mask_although_every_worker_waits_a_minute_for_a_processor() {
    let mut session = Session::new("start: /a+/", GrammarLimits::new(2));
    session.consume(&[Token(1); 2 * STEPS_PER_CALL]);
    session.ask([Vec::new()]);
    let mask = || serde_json::from_str(r#"{"mask": [2], "forced": []}"#).unwrap();
    for _ in 0..100 {
        let Some((request, call)) = session.next_call() else { break };
        let outcome = match request {
            Request::Advance { paths, .. } if paths.is_empty() => Ok(Response::Answers(Vec::new())),
            Request::Advance { .. } if call.limits.silence < Duration::from_secs(60) => {
                Err(Stopped::Unavailable("it is silent".into()))
            }
            Request::Advance { .. } => Ok(Response::Answers(vec![mask()])),
            _ => Ok(Response::Done),
        };
        session.settle(call, outcome.map(|response| (response, Usage::default())), 0);
    }
    assert!(session.answer(&[]).is_some(), "every worker is taken to have hung");
    session.ask([vec![Token(1)]]);
    assert_eq!(session.next_call().unwrap().1.limits.silence, Limits::SILENCE);
}
