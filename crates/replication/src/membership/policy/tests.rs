//! The changes that are made to particular clusters.

use super::Change::*;
use super::*;

/// The changes that are made to a cluster which is written with one word for each replica: `L`
/// for the leader, `V` for a voter or `-` for a learner, followed by `x` if it is leaving, `?`
/// if it is behind, `~` if it is away or `!` if it is lost. A witness has a `w`, and a locked voter a `#`.
/// A digit names its site.
fn changes(cluster: &str) -> Vec<Change> {
    settle(cluster).0
}

/// Those changes, and the sites of the voters after them, in the order of the words.
fn settle(cluster: &str) -> (Vec<Change>, String) {
    let state = |word: &str| {
        let voter = !word.starts_with('-');
        let healths = [
            ('L', Health::Leading),
            ('?', Health::Behind),
            ('~', Health::Away),
            ('!', Health::Lost),
        ];
        let health = healths.into_iter().find(|(sign, _)| word.contains(*sign));
        let health = health.map_or(Health::Following, |(_, health)| health);
        let [leaving, witness, locked] = ['x', 'w', '#'].map(|sign| word.contains(sign));
        let site = word.replace(|it: char| !it.is_ascii_digit(), "").parse().unwrap_or_default();
        MemberState { site, voter, consulted: voter, leaving, witness, locked, health }
    };
    let mut replicas: BTreeMap<_, _> =
        (0..).map(AnchorId).zip(cluster.split(' ').map(state)).collect();
    let mut changes = Vec::new();
    while let Some(change) = next_change(&replicas) {
        changes.push(change);
        assert!(changes.len() < 20, "it never settles: {changes:?}");
        match change {
            Consult(id) | StopConsulting(id) => replicas.get_mut(&id).unwrap().consulted ^= true,
            Promote(id) | Demote(id) => replicas.get_mut(&id).unwrap().voter ^= true,
            Remove(id) => drop(replicas.remove(&id)),
            Lock | LockWithoutTheDead | Unlock => {
                replicas.values_mut().for_each(|it| it.locked = change.locks(it))
            }
            TransferLeadership => break,
        }
        assert!(replicas.values().all(|it| it.consulted || !it.voter));
    }
    (changes, replicas.values().filter(|it| it.voter).map(|it| it.site.as_str()).collect())
}

const IDS: [AnchorId; 5] = [AnchorId(0), AnchorId(1), AnchorId(2), AnchorId(3), AnchorId(4)];

#[test]
fn three_vote_until_five_can() {
    let [.., d, e] = IDS;
    assert_eq!(changes("L V V -"), []);
    assert_eq!(changes("L V V - -?"), []);
    assert_eq!(changes("L V V - - -"), [Consult(d), Promote(d), Consult(e), Promote(e)]);
}

#[test]
fn a_living_voter_leaves_only_after_its_replacement_votes() {
    let [a, b, _, d, _] = IDS;
    let replacement = [Consult(d), Promote(d)];
    let departure = [Demote(b), StopConsulting(b), Remove(b)];
    assert_eq!(changes("L Vx V -"), [&replacement[..], &departure].concat());
    assert_eq!(changes("Lx V V -"), [&replacement[..], &[TransferLeadership]].concat());
    assert_eq!(changes("-x L V V"), [Remove(a)]);
}

#[test]
fn a_living_voter_waits_for_a_replacement_that_is_catching_up_but_not_for_a_lost_one() {
    let b = IDS[1];
    let departure = [Demote(b), StopConsulting(b), Remove(b)];
    assert_eq!(changes("L Vx V -?"), []);
    assert_eq!(changes("L Vx V -!"), departure);
    assert_eq!(changes("L Vx? V -?"), departure);
    assert_eq!(changes("L Vx V V -?"), departure);
}

#[test]
fn a_lost_voter_loses_its_vote_to_a_spare_if_there_is_one() {
    let [_, b, _, d, _] = IDS;
    assert_eq!(changes("L V! V"), [Demote(b), StopConsulting(b)]);
    assert_eq!(changes("L V? V -"), []);
    assert_eq!(changes("L V! V -"), [Demote(b), StopConsulting(b), Consult(d), Promote(d)]);
}

#[test]
fn a_voter_that_is_away_keeps_its_vote_unless_three_can_vote_without_it() {
    let [_, b, _, d, _] = IDS;
    assert_eq!(changes("L V~ V"), []);
    assert_eq!(changes("L V~ V -"), [Demote(b), StopConsulting(b), Consult(d), Promote(d)]);
    assert_eq!(changes("L V~ V V V")[..2], [Demote(b), StopConsulting(b)]);
}

#[test]
fn a_witness_makes_the_voters_four_or_six_which_are_then_locked() {
    let [.., d, e] = IDS;
    assert_eq!(changes("L V Vw"), []);
    assert_eq!(changes("L V V -w"), [Consult(d), Promote(d), Lock]);
    assert_eq!(changes("L# V# V# Vw# -"), []);
    let f = AnchorId(5);
    let growth = [Unlock, Consult(e), Promote(e), Consult(f), Promote(f), Lock];
    assert_eq!(changes("L# V# V# Vw# - -"), growth);
}

#[test]
fn a_locked_voter_loses_its_vote_only_to_a_spare_or_by_an_order() {
    let [_, b, _, d, e] = IDS;
    assert_eq!(changes("L# V!# V# Vw#"), []);
    assert_eq!(changes("L# V# V# Vw~# -?"), []);
    let replacement = [Unlock, Demote(b), StopConsulting(b), Consult(e), Promote(e), Lock];
    assert_eq!(changes("L# V!# V# Vw# -"), replacement);
    assert_eq!(changes("L# V# V# Vwx#"), [Unlock, Demote(d), StopConsulting(d), Remove(d)]);
}

#[test]
fn a_vote_is_given_on_a_third_site_before_it_is_taken_from_a_site_with_too_many() {
    let (b, f) = (IDS[1], AnchorId(5));
    let moves = [Consult(f), Promote(f), Demote(b), StopConsulting(b)];
    assert_eq!(changes("L1 V1 V1 V2 V2 -3 -3 -2"), moves);
}

#[test]
fn while_the_third_site_is_down_the_other_two_have_equal_votes() {
    assert_eq!(settle("L1 V1 V1 V2 V2 -2 -3?").1, "1122");
    assert_eq!(settle("L1 -1 V2 V3!").1, "12");
    assert_eq!(settle("L1 V1 V2 V2 V3!").1, "1122");
    assert_eq!(settle("V1! V1! L2 V2 V3").1, "23");
    assert_eq!(settle("L1 -1 V2 -2 V3w!").1, "1122");
    assert_eq!(settle("L1# V1# V2# V2# V3!# V3w!# -1 -2").1, "112212");
}

#[test]
fn a_silent_voter_does_not_lose_its_vote_to_a_learner_whose_site_has_no_room() {
    assert_eq!(changes("L1# V1# V2# V2# V3!# V3w# -1"), []);
    assert_eq!(changes("L1# V2!# V3# V4w# -1"), []);
    assert_eq!(changes("L1 -1 V2 V3~"), []);
}

#[test]
fn a_witness_has_four_vote_where_the_sites_allow_five_but_not_six() {
    assert_eq!(settle("L1 V1 V1 -2 -3 -4w").1, "1234");
}

#[test]
fn a_dead_voter_is_replaced_so_that_any_site_may_still_be_lost() {
    assert_eq!(settle("L1 V1 V2 V2 V3! -1 -2 -3").1, "11223");
    assert_eq!(settle("L1# V1# V2# V2# V3!# V3w# -1 -3").1, "112233");
    assert_eq!(settle("L1 V1! V2 V2 V3").1, "123");
    assert_eq!(settle("V1! V1! L2 V2 V3 -1! -2 -3 -3").1, "2233");
}

#[test]
fn on_three_or_more_sites_of_any_sizes_the_voters_come_to_survive_the_loss_of_each() {
    for (sizes, witness) in (0..4usize.pow(4)).flat_map(|it| [(it, ""), (it, "w")]) {
        let sizes = [1 + sizes % 4, 1 + sizes / 4 % 4, 1 + sizes / 16 % 4, sizes / 64];
        let sites = Vec::from_iter((0..4).flat_map(|site| vec![site; sizes[site]]));
        let role = |place| ["L", "V", "V", "V", "V"].get(place).unwrap_or(&"-");
        let words = sites.iter().enumerate().map(|(place, site)| format!("{}{site}", role(place)));
        let (_, voters) = settle(&(Vec::from_iter(words).join(" ") + witness));
        let most = voters.chars().map(|site| voters.matches(site).count()).max();
        assert!(2 * most.unwrap() < voters.len(), "{sizes:?}{witness}: {voters}");
    }
}

#[test]
fn no_demotion_costs_the_quorum_or_leaves_a_lone_voter() {
    assert_eq!(changes("L Vx V?"), []);
    assert_eq!(changes("L Vx"), []);
    assert_eq!(changes("L V!"), []);
    assert_eq!(changes("L V! V?"), []);
}

#[test]
fn with_no_witness_voters_are_locked_only_while_a_dead_one_must_keep_its_vote() {
    assert_eq!(changes("L1 V1 V2 V2 -3!"), []);
    assert_eq!(changes("L1 V1! V2 V2 -3!"), [LockWithoutTheDead]);
    assert_eq!(changes("L1 V1?# V2 V2 -3!"), []);
    assert_eq!(changes("L1 V1# V2 V2 -3!"), [Unlock]);
}
