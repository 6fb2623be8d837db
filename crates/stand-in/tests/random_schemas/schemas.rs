//! Random JSON schemas, which favour the corners of each keyword.

use model::noise;
use serde_json::{Map, Value, json};

const KEYS: [&str; 6] = ["a", "b", "ab", "c", "const", "\"q"];
const KEY_PATTERNS: [&str; 5] = ["^[a-c]$", "^a", r#"^[^"\\a]+$"#, "^[0-9]+$", "b$"];
const ATOMS: [&str; 16] = [
    r#"[^\\/:*?"<>|]"#,
    r#"[^"]"#,
    r"[^\\]",
    r#"[^"\n]"#,
    r#"[^\w"]"#,
    r"[\x00-\x21]",
    r"\P{P}",
    r"[^\p{P}a]",
    r#"([^"\s]|\s)"#,
    r"[^a]",
    r"\W",
    r"\d",
    "[a-c]",
    ".",
    r#""|\\"#,
    "(ab|é)",
];
const FORMATS: [&str; 8] =
    ["date", "date-time", "time", "duration", "uuid", "ipv4", "ipv6", "hostname"];
const NUMBERS: [f64; 14] =
    [0.0, 0.0, 1.0, -1.0, 0.5, -0.25, 7.0, 7.5, -12.5, -12.0, 0.001, 1e6, 1.7e18, -1e19];

/// A stream of random choices.
pub(crate) struct Dice(pub(crate) u64);

impl Dice {
    pub(crate) fn below(&mut self, count: usize) -> usize {
        self.0 = noise::hash(self.0, 1);
        (self.0 % count as u64) as usize
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    fn some<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..=self.below(most)).map(|_| make(self)).collect()
    }

    /// An object's schema, with definitions that a nested `$id` may shadow.
    pub(crate) fn root(&mut self) -> Value {
        let mut root = self.resource(3);
        root["properties"] = json!({"value": self.schema(3)});
        (root["type"], root["required"]) = (json!("object"), json!(["value"]));
        root
    }

    fn resource(&mut self, depth: usize) -> Value {
        let definition = if depth == 3 { self.scalar() } else { json!({"const": self.data(1)}) };
        json!({"$defs": {"it": definition}})
    }

    fn schema(&mut self, depth: usize) -> Value {
        match self.below(if depth == 0 { 7 } else { 16 }) {
            0..=5 => self.scalar(),
            6 => json!({"$ref": "#/$defs/it"}),
            7..=10 => self.object(depth - 1),
            11 | 12 => self.array(depth - 1),
            13 => {
                let mut nested = self.resource(depth - 1);
                nested["$id"] = format!("urn:nested:{}", self.0).into();
                (nested["type"], nested["items"]) = (json!("array"), json!({"$ref": "#/$defs/it"}));
                nested
            }
            _ => {
                let keyword = self.pick(&["anyOf", "allOf", "oneOf"]);
                json!({keyword: self.some(3, |dice| dice.schema(depth - 1))})
            }
        }
    }

    fn scalar(&mut self) -> Value {
        match self.below(10) {
            0..=2 => {
                let keywords = [("pattern", self.pattern()), ("minLength", self.count())];
                let most = ("maxLength", json!(3 + self.below(9)));
                self.with_some("string", keywords.into_iter().chain([most]))
            }
            3 | 4 => json!({"type": "string", "format": self.pick(&FORMATS)}),
            5..=7 => {
                let bounds = ["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"];
                let bounds = bounds.map(|keyword| (keyword, json!(self.pick(&NUMBERS))));
                let step = ("multipleOf", json!(self.pick(&[0.25, 0.5, 2.0, 3.0, 10.0])));
                let is_small = bounds.iter().all(|it| it.1.as_f64().unwrap().abs() < 1e9);
                let kind = self.pick(&["integer", "number"]);
                self.with_some(kind, bounds.into_iter().chain(is_small.then_some(step)))
            }
            8 => json!({"enum": self.some(3, |dice| dice.data(2))}),
            _ => json!({"const": self.data(2)}),
        }
    }

    fn object(&mut self, depth: usize) -> Value {
        let mut named = |names: &[&str], most| {
            let members = self.some(most, |dice| (dice.pick(names).into(), dice.schema(depth)));
            Value::Object(members.into_iter().collect())
        };
        let (properties, patterns) = (named(&KEYS, 3), named(&KEY_PATTERNS, 1));
        let further = [json!(false), self.schema(depth)];
        let keywords = [
            ("properties", properties),
            ("patternProperties", patterns),
            ("additionalProperties", self.pick(&further)),
            ("required", json!([self.pick(&KEYS)])),
            self.pick(
                &[("minProperties", 1), ("minProperties", 2), ("maxProperties", 2)]
                    .map(|(keyword, count)| (keyword, json!(count))),
            ),
        ];
        self.with_some("object", keywords)
    }

    fn array(&mut self, depth: usize) -> Value {
        let keywords = [
            ("prefixItems", json!(self.some(2, |dice| dice.schema(depth)))),
            ("items", self.schema(depth)),
            ("additionalItems", json!(false)),
            ("minItems", self.count()),
            ("maxItems", json!(2 + self.below(3))),
        ];
        self.with_some("array", keywords)
    }

    /// A schema with about half of these keywords, whose type may also be null.
    fn with_some<'a>(
        &mut self,
        kind: &str,
        keywords: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Value {
        let kind = self.pick(&[json!(kind), json!(kind), json!([kind, "null"])]);
        let chosen = keywords.into_iter().filter(|_| self.below(2) == 0);
        let members = [("type", kind)].into_iter().chain(chosen);
        Value::Object(
            members.map(|(keyword, value)| (keyword.into(), value)).collect::<Map<_, _>>(),
        )
    }

    fn count(&mut self) -> Value {
        json!(self.below(4))
    }

    fn pattern(&mut self) -> Value {
        let repeats = ["", "+", "*", "{2,4}"];
        let parts =
            self.some(2, |dice| format!("(?:{}){}", dice.pick(&ATOMS), dice.pick(&repeats)));
        let (start, end) = (self.pick(&["^", "^", ""]), self.pick(&["$", "$", ""]));
        json!(format!("{start}{}{end}", parts.concat()))
    }

    fn data(&mut self, depth: usize) -> Value {
        match self.below(if depth == 0 { 4 } else { 6 }) {
            0 => json!(self.pick(&NUMBERS[..12])),
            1 => json!(self.pick(&["", "é\"\\", "a\nb", "ab"])),
            2 => self.pick(&[json!(null), json!(true), json!(3), json!(-40)]),
            3 => json!(self.pick(&KEYS)),
            4 => json!(self.some(2, |dice| dice.data(depth - 1))),
            _ => json!({self.pick(&KEYS): self.data(depth - 1)}),
        }
    }
}
