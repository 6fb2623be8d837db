//! Times whole passes as an anchor runs them: the forward pass, and then sampling and keeping the
//! accepted draft tokens.
//!
//! `cargo run --release -p draftmesh-runtime --example passes MODEL.gguf THREADS CONTEXT SHAPE...`
//!
//! A shape is `STREAMS`, or `STREAMS+DEPTH` for a chain of draft tokens in each stream, or
//! `STREAMS+DEPTHxCHAINS` for several chains. All of the last chain is accepted. A shape that ends
//! in `/TOKENS` also has that much of a new prompt. Set `INSTRUCTIONS` to `avx2` or `portable` to
//! time those kernels.
//!
//! Prefilling every stream would take minutes, so each gets its own copy of the blocks of one context.
//! It then reads on from its own place in the real benchmark's prompts. So no two streams or passes
//! have the same tokens, which would share a mixture's experts more than real ones do.

use std::error::Error;
use std::hint::black_box;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use draftmesh_runtime::{CpuTarget, Hardware, InstructionSet, Settings};
use model::{BlockId, DraftNode, Model, Sampler, Sampling, Segment, Token, block_table, noise};

/// Each figure is the median of this many passes.
const ROUNDS: usize = 5;
const DEEPEST: usize = 64;
/// Up to this many tokens at the end of a stream's context are its own. Their numbers differ, so that
/// recurrent states are not all brought up to date in the same pass.
const OWN_TOKENS: usize = 6;
const TEXT: &str = include_str!("../../../benchmark/real/prompts.toml");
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
    let (text, context) = (model.tokenizer().encode_text(TEXT), context.parse::<usize>()?);
    let shared = context.saturating_sub(OWN_TOKENS / 2).max(1);
    let mut bench = Bench { model, text, shared, cached: vec![0] };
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
        bench.start_streams(streams, &copies)?;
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
    text: Vec<Token>,
    /// How many tokens of context are the same in all the streams.
    shared: usize,
    /// How many tokens each stream has in the cache.
    cached: Vec<usize>,
}

impl Bench {
    fn table(&self, stream: usize) -> Vec<BlockId> {
        block_table(&self.model, stream, self.shared + OWN_TOKENS + ROUNDS * (1 + DEEPEST))
    }

    /// A stream's tokens from this position on.
    fn tokens(&self, stream: usize, position: usize) -> impl Iterator<Item = Token> {
        let first = noise::hash(0, stream as u64) as u32 as usize + position;
        self.text.iter().copied().cycle().skip(first % self.text.len())
    }

    /// The next `count` tokens of a stream.
    fn segment(&self, stream: usize, count: usize) -> Segment {
        let (blocks, cached) = (self.table(stream), self.cached[stream]);
        let tokens = self.tokens(stream, cached).take(count).collect();
        Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }
    }

    /// How many shared tokens each block has.
    fn shared_in_blocks(&self) -> impl Iterator<Item = usize> + use<> {
        let (shared, each) = (self.shared, self.model.block_tokens());
        (0..shared).step_by(each).map(move |first| each.min(shared - first))
    }

    /// Prefills the shared context, and returns copies of its blocks.
    fn prefill(&mut self) -> Vec<Vec<u8>> {
        let batch = [self.segment(0, self.shared)];
        // A long prompt takes long enough to be timed once.
        let rounds = (ROUNDS * 500 / self.shared).clamp(1, ROUNDS);
        let mut times = Vec::from_iter((0..rounds).map(|_| timed(|| self.model.forward(&batch)).1));
        let rate = |time: Duration| self.shared as f64 / time.as_secs_f64();
        let first = rate(times[0]);
        times.sort();
        let usual = rate(times[rounds / 2]);
        println!("prefill: {usual:.0} tokens a second, and {first:.0} into new memory");

        let blocks = batch[0].blocks.iter().zip(self.shared_in_blocks());
        let export = |(&block, tokens)| self.model.export_part(block, tokens);
        let (copies, time) = timed(|| blocks.map(export).collect::<Option<Vec<_>>>());
        let copies = copies.expect("the blocks have just been prefilled");
        println!("export: {:.2} ms a block", milliseconds(time) / copies.len() as f64);
        copies
    }

    /// Gives each stream the shared context, and then its own tokens.
    fn start_streams(&mut self, streams: usize, copies: &[Vec<u8>]) -> Result<(), Box<dyn Error>> {
        for stream in 0..streams {
            let blocks = self.table(stream).into_iter().zip(self.shared_in_blocks());
            for ((block, tokens), copy) in blocks.zip(copies) {
                self.model.import_part(block, tokens, copy)?;
            }
        }
        self.cached = vec![self.shared; streams];
        let own = |stream| 1 + stream % OWN_TOKENS;
        self.model.forward(&Vec::from_iter((0..streams).map(|it| self.segment(it, own(it)))));
        self.cached = (0..streams).map(|stream| self.shared + own(stream)).collect();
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
        let segment = |stream| {
            let tokens =
                self.tokens(stream, self.cached[stream] + 1).take(chains * depth).enumerate();
            let drafts = tokens.map(|(node, token)| DraftNode { token, parent: parent(node) });
            Segment { drafts: drafts.collect(), ..self.segment(stream, 1) }
        };
        let mut batch: Vec<Segment> = (0..streams).map(segment).collect();
        if prompt > 0 {
            let blocks = (self.table(streams)[0].0..).map(BlockId);
            let blocks = blocks.take(prompt.div_ceil(self.model.block_tokens())).collect();
            let tokens = self.tokens(streams, self.cached[0]).take(prompt).collect();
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
        self.cached.iter_mut().for_each(|cached| *cached += 1 + depth);
        let sampling = sampling.into_inner().expect("no holder panics");
        [forward, verify, sampling / (streams * (1 + depth)) as u32]
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
