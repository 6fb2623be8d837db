//! The overview, laid out for a terminal.

use std::collections::BTreeMap;

use gateway::overview::{Anchor, Ledger, Overview, Pace, Peer, Role, State};

/// The JSON has more, and `--peer` finds any.
const LISTED_OF_EACH_STATE: usize = 8;

type Row = Vec<String>;

pub(super) fn page(overview: &Overview) -> String {
    let Overview { summary, pace, ledger, anchors, .. } = overview;
    let mut parts = vec![summary.clone()];
    if let Some(ledger) = ledger {
        let anchor_columns = "anchor|address|role|>term|>streams|>peers|>cache|>ms a token|>gain";
        let time_columns =
            "time spent|>decoding|>prompts|>right guesses|>wrong guesses|>own drafts|>idle";
        parts.extend([
            headlines(*pace, ledger, &overview.census),
            table(anchor_columns, anchors.iter().map(anchor_row)),
            table(time_columns, anchors.iter().filter_map(time_row)),
            peers(overview),
        ]);
    }
    parts.retain(|part| !part.is_empty());
    parts.join("\n\n")
}

fn headlines(pace: Option<Pace>, ledger: &Ledger, census: &BTreeMap<State, u32>) -> String {
    let gain = pace.map_or("no replies are being written".into(), |pace| {
        format!(
            "about {:.2}x: {:.1} ms a token, against {:.1} ms with no peers; {:.0} tokens a second",
            pace.gain, pace.ms_per_token, pace.ms_per_token_without_peers, pace.tokens_per_second
        )
    });
    let Ledger { term, running_streams, kept_streams, .. } = ledger;
    let leader = ledger.leader.map_or("no leader".into(), |leader| format!("led by {leader}"));
    let room = percent(ledger.room_taken);
    let census: Row = census.iter().map(|(&state, n)| format!("{n} {}", word(state))).collect();
    format!(
        "gain     {gain}\n\
         streams  {running_streams} running, in {room} of the room; {kept_streams} ended and kept\n\
         ledger   {leader}, in term {term}\n\
         peers    {}",
        census.join(", ")
    )
}

fn anchor_row(Anchor { id, address, role, voter, activity }: &Anchor) -> Row {
    let role = match role {
        Role::Leader => "leader",
        Role::Follower if *voter => "follower",
        Role::Follower => "follower, no vote",
        Role::Drained => "drained",
        Role::NotServing => "NOT SERVING",
        Role::Unreachable => "UNREACHABLE",
    };
    let figures = activity.iter().flat_map(|activity| {
        [
            activity.term.to_string(),
            (activity.running_streams + activity.waiting_streams).to_string(),
            activity.peers.to_string(),
            percent(activity.cache_usage),
            or_dash(activity.pace.map(|pace| format!("{:.1}", pace.ms_per_token))),
            or_dash(activity.pace.map(|pace| format!("{:.2}x", pace.gain))),
        ]
    });
    [id.to_string(), address.clone(), role.into()].into_iter().chain(figures).collect()
}

fn time_row(anchor: &Anchor) -> Option<Row> {
    let time = anchor.activity.as_ref()?.time;
    let (right, wrong) = (time.right_guesses, time.wrong_guesses);
    let shares = [time.decoding, time.prompts, right, wrong, time.own_drafts, time.idle];
    Some([anchor.id.to_string()].into_iter().chain(shares.map(percent)).collect())
}

fn peers(Overview { peers, census, .. }: &Overview) -> String {
    let standings = peers.chunk_by(|a, b| a.appraisal.standing == b.appraisal.standing);
    let listed = standings.flat_map(|peers| peers.iter().take(LISTED_OF_EACH_STATE));
    let rows: Vec<Row> = listed.map(peer_row).collect();
    let unlisted = (census.values().sum::<u32>() as usize).saturating_sub(rows.len());
    let table = table("peer|>anchor|standing|>accuracy|>guesses/s|>trip ms|>strikes|why", rows);
    if unlisted == 0 {
        return table;
    }
    format!("{table}\n{unlisted} peers are not listed; --peer NAME finds any.").trim().into()
}

fn peer_row(Peer { name, anchor, state, reason, appraisal }: &Peer) -> Row {
    vec![
        name.clone(),
        anchor.0.to_string(),
        word(*state).into(),
        or_dash(appraisal.accuracy.map(|share| percent(share.into()))),
        or_dash(appraisal.guesses_per_second.map(|rate| format!("{rate:.0}"))),
        or_dash(appraisal.round_trip_ms.map(|ms| format!("{ms:.1}"))),
        appraisal.strikes.to_string(),
        reason.clone(),
    ]
}

/// `columns` are parted by `|`, and one that starts with `>` is set to the right.
fn table(columns: &str, rows: impl IntoIterator<Item = Row>) -> String {
    let to_right: Vec<bool> = columns.split('|').map(|name| name.starts_with('>')).collect();
    let headings = columns.split('|').map(|name| name.trim_start_matches('>').into()).collect();
    let rows: Vec<Row> = [headings].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return String::new();
    }
    let width = |column| {
        let cells = rows.iter().filter_map(|row| row.get(column));
        cells.map(|cell: &String| cell.chars().count()).max().unwrap_or(0)
    };
    let widths: Vec<usize> = (0..to_right.len()).map(width).collect();
    let line = |row: &Row| {
        let cells = row.iter().zip(&widths).zip(&to_right).map(|((cell, &width), &to_right)| {
            if to_right { format!("{cell:>width$}") } else { format!("{cell:width$}") }
        });
        cells.collect::<Row>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Row>().join("\n")
}

fn word(state: State) -> &'static str {
    match state {
        State::Drafting => "drafting",
        State::Idle => "idle",
        State::Probing => "probing",
        State::Quarantined => "quarantined",
    }
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn or_dash(figure: Option<String>) -> String {
    figure.unwrap_or_else(|| "-".into())
}
