//! What the machines' cores did during a stretch of time.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use crate::facts::Facts;
use crate::history::{CORE_USES, CoreSample, Micros, Record};
use crate::outcome::round;

/// Each machine's samples, in order of time.
pub struct Cores(BTreeMap<u32, Vec<CoreSample>>);

#[derive(Clone, Copy, Default, Serialize)]
pub struct Load {
    /// The share of the cores' time for each of [`CORE_USES`].
    #[serde(serialize_with = "by_name")]
    pub percent: [f64; 6],
    /// The most threads that were running, or ready to, on one machine.
    pub runnable_max: u32,
}

fn by_name<S: Serializer>(percent: &[f64; 6], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(CORE_USES.map(|it| it.replace(' ', "_")).into_iter().zip(percent))
}

impl Load {
    pub fn idle(&self) -> f64 {
        self.percent[4]
    }

    pub fn stolen(&self) -> f64 {
        self.percent[5]
    }
}

impl Cores {
    pub fn new(facts: &Facts) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for line in facts.lines {
            if let Record::Cores { samples } = &line.record {
                all.entry(line.place).or_default().extend(samples);
            }
        }
        Self(all)
    }

    pub fn of(&self, place: u32, from: Micros, to: Micros) -> Option<Load> {
        load(self.0.get(&place), from, to)
    }

    pub fn of_all(&self, from: Micros, to: Micros) -> Option<Load> {
        load(self.0.values(), from, to)
    }
}

/// A sample that is partly inside the stretch counts for that part.
fn load<'a>(
    machines: impl IntoIterator<Item = &'a Vec<CoreSample>>,
    from: Micros,
    to: Micros,
) -> Option<Load> {
    let (mut sums, mut runnable_max) = ([0.0; 6], 0);
    for samples in machines {
        let samples = &samples[samples.partition_point(|it| it.0 <= from).saturating_sub(1)..];
        for pair in samples.windows(2).take_while(|pair| pair[0].0 < to) {
            let (began, CoreSample(ended, ticks, runnable)) = (pair[0].0, pair[1]);
            let inside =
                (ended.min(to) - began.max(from)).max(0) as f64 / (ended - began).max(1) as f64;
            sums.iter_mut().zip(ticks).for_each(|(sum, ticks)| *sum += inside * f64::from(ticks));
            runnable_max = runnable_max.max(runnable);
        }
    }
    let total: f64 = sums.iter().sum();
    (total > 0.0)
        .then(|| Load { percent: sums.map(|it| round(100.0 * it / total, 1)), runnable_max })
}
