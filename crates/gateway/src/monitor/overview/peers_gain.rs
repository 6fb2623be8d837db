//! How much faster terminals have made replies, in one sentence.

use protocol::report::{PeersGain, PeersVerdict, Report};

use super::peers::{State, peer_counts};

/// `None` until some anchor that serves has measured it. Anchors count alike, since placement evens out their load.
pub(super) fn sentence<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<String> {
    let serving = Vec::from_iter(reports.into_iter().filter(|report| report.serving));
    let gains = Vec::from_iter(serving.iter().filter_map(|report| report.work.peers_gain));
    // An anchor revises its verdict only while it writes replies, so an idle one's can outlast its peers.
    let with_peers = serving.iter().filter(|report| has_ready_peers(report));
    let best = with_peers.filter_map(|report| report.work.peers_gain).max_by_key(|it| it.verdict);
    let Some(PeersGain { verdict, slowdown, .. }) = best else {
        let is_none_ready = !serving.iter().any(|report| has_ready_peers(report));
        return (is_none_ready && !gains.is_empty()).then(|| no_gain("none is ready to draft"));
    };
    let mean =
        |figure: fn(&PeersGain) -> f32| gains.iter().map(figure).sum::<f32>() / gains.len() as f32;
    // The anchors' errors mostly have one cause, so the margin does not shrink with their number.
    let (speed_up, margin) = (mean(|it| it.speed_up), mean(|it| it.margin).max(0.01));
    let figure =
        format!("{speed_up:.2} times as fast as the anchors alone would, give or take {margin:.2}");
    let capped = |reason: &str| format!("{reason}, so they are shown at most 2% of chats");
    let reason = match verdict {
        PeersVerdict::Useful if speed_up - margin > 1.0 => {
            return Some(format!("Terminals have lately made replies {figure}."));
        }
        PeersVerdict::Useful => {
            let opening = "Terminals are expected to help, but have shown no clear gain yet";
            return Some(format!("{opening}: they have made replies {figure}."));
        }
        PeersVerdict::NoPeers => "none had passed its probe at the time of the last reply".into(),
        PeersVerdict::ChatsArePrivate => "the latest chats were private".into(),
        PeersVerdict::TooFewOrSlow => capped("they are too few or too slow for this load"),
        PeersVerdict::DraftsTooDear => {
            capped("at this load checking a draft token costs about as much as it saves")
        }
        PeersVerdict::OwnDraftsSuffice => capped("the anchors' own drafts do about as well"),
        PeersVerdict::SlowTheAnchor => capped(&format!(
            "their work makes an anchor's passes {slowdown:.2} times as long, \
             as it does if they share its machine"
        )),
    };
    Some(no_gain(&reason))
}

fn no_gain(reason: &str) -> String {
    format!("Terminals are not making replies faster, because {reason}.")
}

fn has_ready_peers(report: &Report) -> bool {
    let counts = peer_counts([report]);
    counts[&State::Drafting] + counts[&State::Idle] > 0
}
