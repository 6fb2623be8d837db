//! The overview, laid out for a terminal.

use std::collections::BTreeMap;

use gateway::overview::{
    Anchor, Cluster, Ledger, Overview, Peer, Role, Speed, State, Time, Traffic,
};
use protocol::report::Witness;
use protocol::{Address, Site};

use super::cells;
use super::table::{Row, or_dash, percent, speed_columns, table};

/// The most peers of each state that are printed. `--json` lists more, and `--peer` finds any.
const LISTED_OF_EACH_STATE: usize = 8;
/// With more gateways than this, those that answer are only counted.
const NAMED_GATEWAYS: usize = 6;

/// The whole service, or one `cell` of it. `named` is what the listed peers' names were to contain.
pub(super) fn page(overview: &Overview, cell: Option<&Cluster>, named: &str) -> String {
    let Cluster { summary, speed, terminals_gain, ledger, anchors, witnesses, peer_counts, .. } =
        cell.unwrap_or(&overview.cluster);
    let service = overview.service.as_ref().filter(|_| cell.is_none());
    let mut parts = vec![summary.clone(), terminals_gain.clone().unwrap_or_default()];
    if let Some(ledger) = ledger {
        let anchor_columns =
            "anchor|address|role|>term|>streams|>peers|>cache|>TPOT ms|>speed-up|SIMD";
        let time_columns =
            "time spent|>decode|>prefill|>accepted drafts|>rejected drafts|>self-drafting|>idle";
        let traffic = if cell.is_none() { traffic(overview) } else { String::new() };
        parts.extend([
            headlines(*speed, ledger, service.is_none(), peer_counts) + &traffic,
            table(
                anchor_columns,
                anchors.iter().map(anchor_row).chain(witnesses.iter().map(witness_row)),
            ),
            table(time_columns, anchors.iter().filter_map(time_row)),
        ]);
        if service.is_none() || !named.is_empty() {
            parts.push(peers(&overview.peers, peer_counts, named));
        }
    }
    parts.extend(service.into_iter().flat_map(cells::tables));
    parts.retain(|part| !part.is_empty());
    parts.join("\n\n")
}

fn headlines(
    speed: Option<Speed>,
    ledger: &Ledger,
    is_one_ledger: bool,
    peer_counts: &BTreeMap<State, u32>,
) -> String {
    let speedup = speed.map_or("no replies are being written".into(), |speed| {
        let sources = speed.peers_share.map_or(String::new(), |share| {
            let (peers, own) = (percent(share), percent(1.0 - share));
            format!("\ndrafts   of those accepted, {peers} from peers and {own} from the anchors")
        });
        format!(
            "about {:.2}x: TPOT {:.1} ms, against {:.1} ms with no drafts; {:.0} tokens a second{sources}",
            speed.speedup, speed.tpot_ms, speed.tpot_ms_without_peers, speed.tokens_per_second
        )
    });
    let Ledger { term, running_streams, kept_streams, .. } = ledger;
    let leader = ledger.leader.map_or("no leader".into(), |leader| format!("led by {leader}"));
    let leader =
        if is_one_ledger { format!("ledger   {leader}, in term {term}\n") } else { String::new() };
    let reserved = percent(ledger.kv_reserved);
    let peer_counts: Row =
        peer_counts.iter().map(|(&state, n)| format!("{n} {}", word(state))).collect();
    format!(
        "speed-up {speedup}\n\
         streams  {running_streams} running, with {reserved} of the KV cache reserved; {kept_streams} ended and kept\n\
         {leader}peers    {}",
        peer_counts.join(", ")
    )
}

fn traffic(Overview { model, traffic, gateways, .. }: &Overview) -> String {
    let Traffic { requests, refusals, errors, ttft_p50_ms, ttft_p99_ms } = traffic;
    let [p50, p99] = [ttft_p50_ms, ttft_p99_ms].map(|ms| or_dash(ms.map(|ms| format!("{ms:.0}"))));
    let are_few = gateways.len() <= NAMED_GATEWAYS;
    let answering = gateways.iter().filter(|it| it.answering).count();
    let count = (!are_few).then(|| format!("{answering} answering"));
    let gateways = gateways
        .iter()
        .filter(|it| are_few || !it.answering)
        .map(|it| format!("{}{}", it.name, if it.answering { "" } else { " (SILENT)" }));
    format!(
        "\nrequests {requests} in the last minute, {refusals} refused, {errors} failed; \
         TTFT {p50} ms at p50, {p99} at p99\n\
         gateways {}\n\
         model    {}",
        count.into_iter().chain(gateways).collect::<Row>().join(", "),
        or_dash(model.clone())
    )
}

fn place(address: &Address, site: &Site) -> String {
    if site.is_named() { format!("{address} at {site}") } else { address.clone() }
}

fn anchor_row(Anchor { id, address, site, role, voter, activity, .. }: &Anchor) -> Row {
    let role = match role {
        Role::Leader => "leader",
        Role::Follower if *voter => "follower",
        Role::Follower => "follower, no vote",
        Role::Drained => "drained",
        Role::NotServing => "NOT SERVING",
        Role::Unreachable => "UNREACHABLE",
    };
    let figures = activity.iter().flat_map(|activity| {
        let [tpot, speedup] = speed_columns(activity.speed);
        [
            activity.term.to_string(),
            (activity.running_streams + activity.waiting_streams).to_string(),
            activity.peers.to_string(),
            percent(activity.cache_usage),
            tpot,
            speedup,
            or_dash(activity.instructions.clone()),
        ]
    });
    [id.to_string(), place(address, site), role.into()].into_iter().chain(figures).collect()
}

fn witness_row(Witness { id, address, voter, answering, site }: &Witness) -> Row {
    let role = match (answering, voter) {
        (false, _) => "witness, SILENT",
        (true, false) => "witness, no vote",
        (true, true) => "witness",
    };
    vec![id.to_string(), place(address, site), role.into()]
}

fn time_row(anchor: &Anchor) -> Option<Row> {
    let time = anchor.activity.as_ref()?.time;
    let Time { decode, prefill, accepted_drafts, rejected_drafts, self_drafting, idle } = time;
    let shares = [decode, prefill, accepted_drafts, rejected_drafts, self_drafting, idle];
    Some([anchor.id.to_string()].into_iter().chain(shares.map(percent)).collect())
}

fn peers(peers: &[Peer], peer_counts: &BTreeMap<State, u32>, named: &str) -> String {
    if peers.is_empty() && !named.is_empty() {
        return format!("No peer's name contains {named:?}. Upper and lower case differ.");
    }
    let statuses = peers.chunk_by(|a, b| a.stats.status == b.stats.status);
    let listed = statuses.flat_map(|peers| peers.iter().take(LISTED_OF_EACH_STATE));
    let rows: Vec<Row> = listed.map(peer_row).collect();
    let unlisted = (peer_counts.values().sum::<u32>() as usize).saturating_sub(rows.len());
    let table = table("peer|>anchor|state|>accuracy|>tokens/s|>trip ms|>strikes|why", rows);
    let others = match named {
        "" => format!("{unlisted} peers are not listed; --peer NAME finds any."),
        _ => format!("{unlisted} other peers are not listed."),
    };
    if unlisted == 0 { table } else { format!("{table}\n{others}").trim().into() }
}

fn peer_row(Peer { name, cell, anchor, state, reason, stats }: &Peer) -> Row {
    vec![
        name.clone(),
        cell.map_or(anchor.0.to_string(), |cell| format!("{} of {cell}", anchor.0)),
        word(*state).into(),
        or_dash(stats.accuracy.map(|share| percent(share.into()))),
        or_dash(stats.steps_per_second.map(|rate| format!("{rate:.0}"))),
        or_dash(stats.round_trip_ms.map(|ms| format!("{ms:.1}"))),
        stats.strikes.to_string(),
        reason.clone(),
    ]
}

fn word(state: State) -> &'static str {
    match state {
        State::Drafting => "drafting",
        State::Idle => "idle",
        State::Probing => "probing",
        State::Quarantined => "quarantined",
    }
}
