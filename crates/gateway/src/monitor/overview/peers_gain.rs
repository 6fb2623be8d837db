//! How much faster terminals have made replies, in one sentence.

use protocol::report::{PeersGain, PeersVerdict, Report};

/// `None` until some anchor that serves has measured it. Anchors count alike, since placement evens out their load.
pub(super) fn sentence<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<String> {
    let serving = reports.into_iter().filter(|report| report.serving);
    let gains = Vec::from_iter(serving.filter_map(|report| report.work.peers_gain));
    let PeersGain { verdict, slowdown, .. } = *gains.iter().max_by_key(|gain| gain.verdict)?;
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
    Some(format!("Terminals are not making replies faster, because {reason}."))
}
