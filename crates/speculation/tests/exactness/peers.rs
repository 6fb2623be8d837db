//! What a peer must do before it is shown a patron's text.

use protocol::ChoiceRank;
use protocol::drafting::{Ticket, TicketKey};
use protocol::{AnchorId, JoinTokenId};

use super::dear_tokens::request;
use super::*;

const STREAM: StreamId = StreamId(0x5eed);

fn owned(epoch: u32) -> OwnedStream {
    OwnedStream {
        epoch: Epoch(epoch),
        ticket_key: TicketKey([7; 32]),
        ..OwnedStream::new(STREAM, request(1, 700))
    }
}

fn run(anchor: &mut Anchor, passes: usize) {
    let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &[0; 32]);
    for _ in 0..passes {
        let plan = anchor.engine.plan(anchor.now).unwrap();
        anchor.engine.dispatch(anchor.now);
        anchor.let_peers_answer(rng, 0.0);
        let elapsed = (anchor.price)(&plan);
        anchor.now += elapsed;
        anchor.engine.advance(plan.run(&mut *anchor.model, &Clock::stopped()), elapsed, anchor.now);
    }
}

/// The ticket of the one peer that drafted for the stream in its first epoch.
fn ticket() -> Ticket {
    let mut owner = Anchor::new(Policy::default(), 10_000, 1);
    owner.engine.take(owned(0), owner.now);
    owner.engine.set_standby(STREAM, Some(AnchorId(1)));
    run(&mut owner, 30);
    let [(_, AnchorId(1), ticket)] = &owner.engine.take_referrals()[..] else { panic!() };
    assert!(owner.engine.take_referrals().is_empty());
    run(&mut owner, 64);
    assert_eq!(owner.engine.take_referrals().len(), 1, "it is renewed");
    ticket.clone()
}

/// How many of the peers that show `tickets` are given the stream and allowed to reuse their
/// caches.
fn followers(tickets: Vec<Ticket>, epoch: u32) -> usize {
    followers_of(owned(epoch), tickets, Credentials::default())
}

fn followers_of(moved: OwnedStream, tickets: Vec<Ticket>, credentials: Credentials) -> usize {
    let Anchor { mut engine, now, .. } = Anchor::new(Policy::default(), 10_000, 0);
    for (peer, ticket) in (0..).zip(tickets) {
        engine.peer_joined(PeerId(peer), credentials, Default::default(), Some(ticket), now);
    }
    let prompt = moved.request.prompt.clone();
    engine.take(moved, now);
    engine.dispatch(now);
    let reads = |(.., job): &(PeerId, _, Job)| matches!(job, Job::Start { text, reuse, .. } if text.starts_with(&prompt) && *reuse as usize == text.len());
    std::iter::from_fn(|| engine.poll_job()).filter(reads).count()
}

#[test]
fn a_drafter_follows_a_moved_stream_with_no_probe_and_keeps_its_cache() {
    assert_eq!(followers(vec![ticket()], 1), 1);
}

#[test]
fn a_ticket_is_good_once_unaltered_and_only_after_a_move() {
    assert_eq!(followers(vec![ticket(); 3], 1), 1);
    assert_eq!(followers(vec![ticket()], 0), 0);
    let mut altered = ticket();
    *altered.body.last_mut().unwrap() ^= 1;
    assert_eq!(followers(vec![altered], 1), 0);
}

#[test]
fn a_client_that_knows_its_streams_id_cannot_make_a_ticket() {
    // The forger runs an anchor of its own, on the same stream.
    let real = OwnedStream { ticket_key: TicketKey([8; 32]), ..owned(1) };
    assert_eq!(followers_of(real, vec![ticket()], Credentials::default()), 0);
}

#[test]
fn a_ticket_is_void_under_another_join_token_after_a_second_move_or_when_old() {
    let other = Credentials { join_token: JoinTokenId(9), ..Credentials::default() };
    assert_eq!(followers_of(owned(1), vec![ticket()], other), 0);
    assert_eq!(followers(vec![ticket()], 2), 0);
    let after = |tokens| OwnedStream { reply: vec![Token(300); tokens], ..owned(1) };
    assert_eq!(followers_of(after(100), vec![ticket()], Credentials::default()), 1);
    assert_eq!(followers_of(after(600), vec![ticket()], Credentials::default()), 0);
}

#[test]
fn a_peer_that_answers_with_what_other_probes_revealed_never_passes() {
    let Anchor { mut engine, now, .. } = Anchor::new(Policy::default(), 10_000, 200);
    let (mut jobs, mut revealed) = (BTreeMap::new(), Vec::new());
    engine.tidy(now);
    while let Some((peer, _, job)) = engine.poll_job() {
        let (id, text): &mut (JobId, Vec<Token>) = jobs.entry(peer).or_default();
        let steps = match job {
            Job::Start { id: job, text: start, orders, .. } => {
                (*id, *text) = (job, start);
                orders.steps
            }
            Job::Renew { tokens, orders, .. } => {
                text.extend(tokens);
                orders.steps
            }
            Job::Stop => continue,
        };
        revealed.extend_from_slice(text.get(revealed.len()..).unwrap_or_default());
        let token = revealed.get(text.len()).copied().unwrap_or(Token(0));
        let step = Step { path: Vec::new(), choices: vec![DraftToken { token, confidence: 0.5 }] };
        let draft =
            Draft { job: *id, version: Position::after(text), steps: vec![step; steps.into()] };
        engine.peer_drafted(peer, &draft, now);
    }
    assert_eq!(engine.peer_counts().quarantined, 200);
}

#[test]
fn a_reply_is_shown_to_no_more_peers_than_the_operator_allows() {
    let readers = |peers_per_reply| {
        let mut anchor = Anchor::new(Policy { peers_per_reply, ..Policy::default() }, 10_000, 30);
        anchor.engine.take(owned(0), anchor.now);
        run(&mut anchor, 60);
        let prompt = &owned(0).request.prompt;
        let shown = anchor.shown.iter().filter(|(_, text)| text.starts_with(prompt));
        shown.map(|(peer, _)| peer).collect::<BTreeSet<_>>().len()
    };
    assert!(readers(None) > 4);
    assert_eq!([Some(0), Some(1), Some(4)].map(readers), [0, 1, 4]);
}

#[test]
fn the_choices_of_a_request_share_the_limit_on_readers() {
    for most in [1, 4] {
        let policy = Policy { peers_per_reply: Some(most), ..Policy::default() };
        let mut anchor = Anchor::new(policy, 10_000, 30);
        for rank in 0..3 {
            let (stream, choice) = (owned(0).stream.choice(rank), ChoiceRank { rank, choices: 3 });
            anchor.engine.take(OwnedStream { stream, choice, ..owned(0) }, anchor.now);
        }
        run(&mut anchor, 60);
        let prompt = &owned(0).request.prompt;
        let shown = anchor.shown.iter().filter(|(_, text)| text.starts_with(prompt));
        assert_eq!(shown.map(|(peer, _)| peer).collect::<BTreeSet<_>>().len(), usize::from(most));
    }
}
