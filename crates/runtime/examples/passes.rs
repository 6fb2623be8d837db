//! Times whole passes as an anchor runs them: the forward pass, and then sampling and keeping the
//! accepted draft tokens.
//!
//! `cargo run --release -p draftmesh-runtime --example passes MODEL.gguf THREADS CONTEXT SHAPE...`
//!
//! A shape is `STREAMS`, or `STREAMS+DEPTH` for a chain of draft tokens in each stream, or
//! `STREAMS+DEPTHxCHAINS` for several chains. All of the last chain is accepted. A shape that ends
//! in `/TOKENS` also has that much of a new prompt. One prompt of `CONTEXT` tokens is prefilled,
//! and each stream gets its own copy of the blocks. Set `INSTRUCTIONS` to `avx2` or `portable` to
//! time those kernels.

use std::error::Error;
use std::hint::black_box;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use draftmesh_runtime::{CpuTarget, Hardware, InstructionSet, Settings};
use model::{BlockId, DraftNode, Model, Sampler, Sampling, Segment, Token, block_table, noise};

/// Each figure is the median of this many passes.
const ROUNDS: usize = 5;
const DEEPEST: usize = 64;
const SAMPLING: Sampling =
    Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

fn main() -> Result<(), Box<dyn Error>> {
    let [_, file, threads, context, shapes @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a model's file, a number of threads, a context length and shapes".into());
    };
    let mut hardware = Hardware::new(threads.parse()?);
    if let Ok(name) = std::env::var("INSTRUCTIONS") {
        let found = InstructionSet::named(&name);
        hardware.instructions = found.ok_or("this machine lacks those instructions")?;
    }
    let model = CpuTarget::load(file.as_ref(), &Settings::default(), hardware)?;
    println!("{hardware}, {} bytes of KV cache a token", model.bytes_per_token());
    let mut bench = Bench { model, context: context.parse()?, streams: 1 };
    let copies = bench.prefill();

    println!("shape      pass, ms  forward, ms  sampling and keep, ms  one sample, µs");
    for shape in shapes {
        let (decoding, prompt) = shape.split_once('/').unwrap_or((shape, "0"));
        let (streams, tree) = decoding.split_once('+').unwrap_or((decoding, "0"));
        let (depth, chains) = tree.split_once('x').unwrap_or((tree, "1"));
        let (streams, depth, chains) = (streams.parse()?, depth.parse()?, chains.parse()?);
        if streams == 0 || chains == 0 || depth > DEEPEST {
            return Err(format!("{shape} needs a stream, and chains of at most {DEEPEST}").into());
        }
        bench.add_streams(streams, &copies)?;
        let prompt = prompt.parse()?;
        let mut times = [(); ROUNDS].map(|()| bench.pass(streams, depth, chains, prompt));
        times.sort_by_key(|&[forward, verify, _]| forward + verify);
        let [forward, verify, sample] = times[ROUNDS / 2].map(milliseconds);
        let (pass, sample) = (forward + verify, sample * 1e3);
        println!("{shape:10} {pass:8.1} {forward:12.1} {verify:22.2} {sample:15.0}");
    }
    Ok(())
}

struct Bench {
    model: CpuTarget,
    context: usize,
    /// How many streams have their context in the cache.
    streams: usize,
}

impl Bench {
    fn table(&self, stream: usize) -> Vec<BlockId> {
        block_table(&self.model, stream, self.context + 1 + DEEPEST)
    }

    /// Prefills the first stream, and returns copies of its blocks.
    fn prefill(&mut self) -> Vec<Vec<u8>> {
        let (blocks, tokens) = (self.table(0), (0..self.context).map(token).collect());
        let batch = [Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: true }];
        let mut times = [(); ROUNDS].map(|()| timed(|| self.model.forward(&batch)).1);
        let rate = |time: Duration| self.context as f64 / time.as_secs_f64();
        let first = rate(times[0]);
        times.sort();
        let usual = rate(times[ROUNDS / 2]);
        println!("prefill: {usual:.0} tokens a second, and {first:.0} into new memory");

        let blocks = &batch[0].blocks[..self.context.div_ceil(self.model.block_tokens())];
        let (copies, time) = timed(|| blocks.iter().map(|&it| self.model.export(it)).collect());
        println!("export: {:.2} ms a block", milliseconds(time) / blocks.len() as f64);
        copies
    }

    fn add_streams(&mut self, streams: usize, copies: &[Vec<u8>]) -> Result<(), Box<dyn Error>> {
        while self.streams < streams {
            for (block, copy) in self.table(self.streams).into_iter().zip(copies) {
                self.model.import(block, copy)?;
            }
            self.streams += 1;
        }
        Ok(())
    }

    /// The times of the forward pass, of verification, and of one token's sampling on its thread.
    fn pass(
        &mut self,
        streams: usize,
        depth: usize,
        chains: usize,
        prompt: usize,
    ) -> [Duration; 3] {
        let parent = |node: usize| (!node.is_multiple_of(depth)).then(|| node - 1);
        let drafts =
            (0..chains * depth).map(|it| DraftNode { token: token(it), parent: parent(it) });
        let segment = |stream| Segment {
            blocks: self.table(stream),
            cached: self.context,
            tokens: vec![token(stream)],
            drafts: drafts.clone().collect(),
            samples: true,
        };
        let mut batch: Vec<Segment> = (0..streams).map(segment).collect();
        if prompt > 0 {
            let blocks = (self.table(self.streams)[0].0..).map(BlockId);
            let blocks = blocks.take(prompt.div_ceil(self.model.block_tokens())).collect();
            let tokens = (0..prompt).map(token).collect();
            batch.push(Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: false });
        }
        let ((), forward) = timed(|| self.model.forward(&batch));

        let (path, sampling) = ((chains - 1) * depth..chains * depth, Mutex::new(Duration::ZERO));
        let ((), verify) = timed(|| {
            self.model.verify_each(&batch[..streams], &|stream, logits| {
                let mut sampler = Sampler::from(SAMPLING);
                for node in [None].into_iter().chain(path.clone().map(Some)) {
                    let (_, time) =
                        timed(|| black_box(sampler.sample(&logits.after(node), stream)));
                    *sampling.lock().expect("no holder panics") += time;
                }
                path.clone().collect()
            });
        });
        let sampling = sampling.into_inner().expect("no holder panics");
        [forward, verify, sampling / (streams * (1 + depth)) as u32]
    }
}

/// An ordinary token of any vocabulary.
fn token(index: usize) -> Token {
    Token(300 + noise::hash(0, index as u64) as u32 % 10_000)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
