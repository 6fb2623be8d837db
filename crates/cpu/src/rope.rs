//! Rotary position embeddings. The functions are `libm`'s, since a platform's own differ in their
//! last bit.

/// Which two dimensions of a head are rotated together.
#[derive(Clone, Copy)]
pub(crate) enum Pairing {
    Neighbours,
    /// One from each half of the head, as in GPT-NeoX.
    Halves,
}

pub(crate) struct Rope {
    pairing: Pairing,
    /// The frequency of each pair, in radians for each position.
    frequencies: Vec<f64>,
}

/// The rotation of every pair at one position.
#[derive(Clone, Default)]
pub(crate) struct Rotation(Vec<(f32, f32)>);

impl Rope {
    pub(crate) fn new(pairing: Pairing, head_width: usize, base: f64) -> Self {
        let pairs = head_width / 2;
        let frequency = |pair| libm::pow(base, -(pair as f64) / pairs as f64);
        Self { pairing, frequencies: (0..pairs).map(frequency).collect() }
    }

    /// Divides each pair's frequency by its factor.
    pub(crate) fn slow_down(&mut self, factors: impl IntoIterator<Item = f32>) {
        for (frequency, factor) in self.frequencies.iter_mut().zip(factors) {
            *frequency /= f64::from(factor);
        }
    }

    pub(crate) fn checksum(&self) -> u64 {
        protocol::integrity::checksum(&(self.pairing as u8, &self.frequencies))
    }

    pub(crate) fn at(&self, position: usize) -> Rotation {
        let turn = |frequency: &f64| libm::sincos(position as f64 * frequency);
        Rotation(
            self.frequencies.iter().map(turn).map(|(sin, cos)| (sin as f32, cos as f32)).collect(),
        )
    }

    pub(crate) fn rotate(&self, rotation: &Rotation, head: &mut [f32]) {
        let turn = |((x, y), &(sin, cos)): ((&mut f32, &mut f32), &(f32, f32))| {
            (*x, *y) = (*x * cos - *y * sin, *x * sin + *y * cos);
        };
        match self.pairing {
            Pairing::Neighbours => {
                let pairs = head.as_chunks_mut().0.iter_mut().map(|[x, y]| (x, y));
                pairs.zip(&rotation.0).for_each(turn);
            }
            Pairing::Halves => {
                let (first, second) = head.split_at_mut(rotation.0.len());
                first.iter_mut().zip(second).zip(&rotation.0).for_each(turn);
            }
        }
    }
}
