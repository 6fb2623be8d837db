//! The ways in which a group of machines is lost together, such as a site or a cell.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{Host, Packets, Step};
use crate::history::Harm;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    Killed,
    WithoutPower,
    Paused,
    /// The machines go on running, and hear one another.
    CutOff,
}

impl Loss {
    pub(crate) fn draw(rng: &mut StdRng) -> Self {
        *[Self::Killed, Self::WithoutPower, Self::Paused, Self::CutOff].choose(rng).expect("four")
    }

    /// What happens to one machine of the group. The machines outside it are `left`.
    pub(crate) fn steps(self, host: Host, left: &[Host]) -> Vec<Step> {
        let cut =
            |&other| [(host, other), (other, host)].map(|(a, b)| Step::Cut(a, b, Packets::All));
        match (self, host) {
            (_, Host::Gateway(number)) => {
                vec![Step::Begin(Harm::Gateway(number)), Step::Kill(host)]
            }
            (Self::WithoutPower, Host::Anchor(id)) => vec![Step::PowerLoss(id)],
            (Self::Paused, _) => vec![Step::Pause(host)],
            (Self::CutOff, _) => left.iter().flat_map(cut).collect(),
            _ => vec![Step::Kill(host)],
        }
    }
}
