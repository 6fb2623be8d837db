//! A search of every membership that up to seven members on three or more sites can come to have.
//!
//! Before each single change, any members may go down or return, any healthy voter may take the lead, and
//! the operator may ask for a member's removal or call it off. Members that differ only in their ids count
//! as one, and those that are down together have the same health.

use super::*;

const MOST_MEMBERS: usize = 7;
/// Removals multiply the memberships, so they are searched only in clusters of up to this size.
const MOST_WITH_REMOVALS: usize = 5;

/// What the log records of a member, apart from its site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Marks {
    voter: bool,
    consulted: bool,
    leaving: bool,
    witness: bool,
    locked: bool,
}

/// The members of each site, sorted.
type Layout = Vec<Vec<Marks>>;
type Replicas = BTreeMap<AnchorId, MemberState>;

fn layout_of(replicas: &Replicas) -> Layout {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for it in replicas.values() {
        let MemberState { voter, consulted, leaving, witness, locked, .. } = *it;
        sites.entry(&it.site).or_default().push(Marks {
            voter,
            consulted,
            leaving,
            witness,
            locked,
        });
    }
    let mut layout = Vec::from_iter(sites.into_values());
    layout.iter_mut().for_each(|site| site.sort());
    layout.sort();
    layout
}

fn all_following(layout: &Layout) -> Replicas {
    let members = layout.iter().enumerate().flat_map(|(site, members)| {
        members.iter().map(move |&Marks { voter, consulted, leaving, witness, locked }| {
            let (site, health) = (site.to_string().parse().unwrap(), Health::Following);
            MemberState { site, voter, consulted, leaving, witness, locked, health }
        })
    });
    (0..).map(AnchorId).zip(members).collect()
}

/// Every cluster as it is founded. Bit `n` of `borders` puts member `n + 1` on a new site.
fn founded() -> BTreeSet<Layout> {
    let mut layouts = BTreeSet::new();
    for size in 3..=MOST_MEMBERS {
        let borders = (0..1u32 << (size - 1)).filter(|it| it.count_ones() >= 2);
        for (borders, has_witness) in borders.flat_map(|it| [(it, false), (it, true)]) {
            let mut layout = vec![vec![Marks { witness: has_witness, ..Marks::default() }]];
            for place in 0..size - 1 {
                layout.extend((borders >> place & 1 == 1).then(Vec::new));
                layout.last_mut().unwrap().push(Marks::default());
            }
            let mut replicas = all_following(&layout);
            let candidates =
                replicas.iter().map(|(&id, it)| Candidate { id, site: &it.site, rank: id });
            let spread = Spread::new(replicas.values().map(|it| &it.site), has_witness);
            for id in spread.choose(candidates.collect()) {
                apply(&mut replicas, Change::Consult(id));
                apply(&mut replicas, Change::Promote(id));
            }
            layouts.insert(layout_of(&replicas));
        }
    }
    layouts
}

fn apply(replicas: &mut Replicas, change: Change) {
    match change {
        Change::Consult(id) | Change::StopConsulting(id) => {
            replicas.get_mut(&id).unwrap().consulted ^= true;
        }
        Change::Promote(id) | Change::Demote(id) => {
            assert!(replicas[&id].consulted && replicas.values().all(|it| !it.locked));
            replicas.get_mut(&id).unwrap().voter ^= true;
        }
        Change::Remove(id) => drop(replicas.remove(&id)),
        Change::Lock | Change::LockWithoutTheDead | Change::Unlock => {
            replicas.values_mut().for_each(|it| it.locked = change.locks(it));
        }
        Change::TransferLeadership => {
            replicas.values_mut().for_each(|it| it.health = it.health.min(Health::Following));
            let mut able = replicas.values_mut().filter(|it| it.health == Health::Following);
            able.find(|it| it.voter && !it.leaving).unwrap().health = Health::Leading;
        }
    }
}

/// The members of `layout` in every state of health in which they have a leader.
fn in_any_health(layout: &Layout) -> Vec<Replicas> {
    let (healthy, marks) = (all_following(layout), layout.concat());
    let sites = Vec::from_iter(healthy.values().map(|it| &it.site));
    let mut cases = Vec::new();
    for down in 0..1u32 << marks.len() {
        let is_down = |place: usize| down >> place & 1 == 1;
        let is_twin =
            |it: usize| it > 0 && (marks[it], sites[it]) == (marks[it - 1], sites[it - 1]);
        let voters = (0..marks.len()).filter(|&it| marks[it].voter);
        let up = Vec::from_iter(voters.clone().filter(|&it| !is_down(it)));
        let is_repeat = (1..marks.len()).any(|it| is_twin(it) && is_down(it - 1) && !is_down(it));
        if is_repeat || 2 * up.len() <= voters.count() {
            continue;
        }
        for leader in up.into_iter().filter(|&it| !is_twin(it)) {
            let healths = [Health::Lost, Health::Away, Health::Behind, Health::Missed];
            // Without a witness, a voter that is missed is treated as one that is lost.
            let distinct = 3 + usize::from(marks.iter().any(|it| it.witness));
            for health in healths.into_iter().take(if down == 0 { 1 } else { distinct }) {
                let mut replicas = healthy.clone();
                for (place, it) in replicas.values_mut().enumerate() {
                    it.health = match place {
                        _ if place == leader => Health::Leading,
                        _ if is_down(place) => health,
                        _ => Health::Following,
                    };
                }
                cases.push(replicas);
            }
        }
    }
    cases
}

/// The votes of the site that has most, and all votes.
fn votes(layout: &Layout) -> (usize, usize) {
    let votes = layout.iter().map(|site| site.iter().filter(|it| it.voter).count());
    (votes.clone().max().unwrap(), votes.sum())
}

/// Checks where the changes end, if no member's health changes meanwhile.
fn check_the_end(start: &Replicas) {
    let (mut replicas, mut changes) = (start.clone(), 0);
    while let Some(change) = next_change(&replicas) {
        apply(&mut replicas, change);
        changes += 1;
        assert!(changes < 40, "the changes never end: {start:#?}");
    }
    let layout = layout_of(&replicas);
    if start.values().all(|it| it.health >= Health::Following) {
        let (most, all) = votes(&layout);
        assert!(layout.len() < 3 || 2 * most < all, "a site has half the votes: {start:#?}");
        assert!(replicas.values().all(|it| !it.leaving), "a removal is stuck: {start:#?}");
        let sites = Vec::from_iter(replicas.values().map(|it| it.site.clone()));
        if sites.len() > 3 && replicas.values().any(|it| it.witness) {
            let is_locked = replicas.values().any(|it| it.locked);
            assert_eq!(is_locked, !crate::sites_defeat_witness(&sites), "{start:#?}");
        }
    }
    let blocks_restarts =
        |it: &MemberState| it.consulted && !it.locked && it.health == Health::Lost;
    assert!(!replicas.values().any(blocks_restarts), "a dead voter is awaited: {replicas:#?}");
    if replicas.values().all(|it| !it.witness || it.leaving) {
        let is_excused = |it: &MemberState| it.locked && it.health >= Health::Following;
        assert!(!replicas.values().any(is_excused), "a live voter is not awaited: {replicas:#?}");
    }
    let members = replicas.iter().map(|(id, it)| {
        let MemberState { leaving, witness, locked, .. } = *it;
        (*id, Member { site: it.site.clone(), leaving, witness, locked, ..Member::default() })
    });
    let voters = replicas.iter().filter(|(_, it)| it.voter).map(|(id, _)| *id);
    let members = Membership::new(vec![voters.collect()], BTreeMap::from_iter(members)).unwrap();
    for (id, _) in replicas.iter().filter(|(_, it)| it.health >= Health::Following) {
        assert!(!awaits_vote(&members, *id), "{id} would never serve: {start:#?}");
    }
}

#[test]
fn no_site_can_ever_commit_alone_and_none_has_half_the_votes_once_all_are_up() {
    let mut seen = founded();
    let mut unexplored = Vec::from_iter(seen.iter().cloned());
    while let Some(layout) = unexplored.pop() {
        let (most, all) = votes(&layout);
        assert!(2 * most <= all, "a site can commit alone: {layout:#?}");
        let mut reach = |replicas: &Replicas| {
            let next = layout_of(replicas);
            if next.len() >= 3 && !seen.contains(&next) {
                seen.insert(next.clone());
                unexplored.push(next);
            }
        };
        for mut replicas in in_any_health(&layout) {
            check_the_end(&replicas);
            if let Some(change) = next_change(&replicas) {
                apply(&mut replicas, change);
                reach(&replicas);
            }
        }
        let members = all_following(&layout);
        for &id in members.keys().filter(|_| members.len() <= MOST_WITH_REMOVALS) {
            let mut replicas = members.clone();
            replicas.iter_mut().for_each(|(other, it)| it.leaving = *other == id && !it.leaving);
            reach(&replicas);
        }
    }
    println!("{} memberships", seen.len());
}
