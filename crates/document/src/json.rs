//! The JSON in which Yjs encodes attributes and embeds.
//!
//! It takes just what `JSON.parse` takes. `serde_json` refuses lone surrogates and nesting past 128, and rounds
//! some numbers wrongly. What Rust cannot hold is mended: a lone surrogate becomes U+FFFD, and an array or object
//! below [`MAX_DEPTH`] others becomes null.

use std::collections::BTreeMap;

use super::MAX_DEPTH;

#[derive(Debug, PartialEq)]
pub(super) enum Json<'a> {
    Null,
    Bool(bool),
    /// As it is written.
    Number(&'a str),
    Text(String),
    Array(Vec<Json<'a>>),
    Object(BTreeMap<String, Json<'a>>),
}

struct Parser<'a> {
    rest: &'a str,
}

pub(super) fn parse(text: &str) -> Option<Json<'_>> {
    let mut parser = Parser { rest: text };
    // The containers around the next value, each with the key under which that goes.
    let mut open: Vec<(Json, String)> = Vec::new();
    loop {
        let mut value = parser.start_of_value()?;
        if matches!(value, Json::Array(_) | Json::Object(_)) && !parser.ends(&value) {
            let key = parser.key_in(&value)?;
            open.push((value, key));
            continue;
        }
        loop {
            if open.len() >= MAX_DEPTH && matches!(value, Json::Array(_) | Json::Object(_)) {
                value = Json::Null;
            }
            let Some((mut container, key)) = open.pop() else {
                parser.skip_space();
                return parser.rest.is_empty().then_some(value);
            };
            match &mut container {
                Json::Object(members) => _ = members.insert(key, value),
                Json::Array(members) => members.push(value),
                _ => unreachable!("only containers are open"),
            }
            if parser.ends(&container) {
                value = container;
                continue;
            }
            let key = parser.takes(",").then(|| parser.key_in(&container))??;
            open.push((container, key));
            break;
        }
    }
}

impl<'a> Parser<'a> {
    fn start_of_value(&mut self) -> Option<Json<'a>> {
        Some(match () {
            () if self.takes("[") => Json::Array(Vec::new()),
            () if self.takes("{") => Json::Object(BTreeMap::new()),
            () if self.takes("\"") => Json::Text(self.rest_of_text()?),
            () if self.takes("true") => Json::Bool(true),
            () if self.takes("false") => Json::Bool(false),
            () if self.takes("null") => Json::Null,
            () => Json::Number(self.number()?),
        })
    }

    fn ends(&mut self, container: &Json) -> bool {
        self.takes(if matches!(container, Json::Array(_)) { "]" } else { "}" })
    }

    /// Empty in an array.
    fn key_in(&mut self, container: &Json) -> Option<String> {
        if matches!(container, Json::Array(_)) {
            return Some(String::new());
        }
        self.takes("\"").then(|| self.rest_of_text())?.filter(|_| self.takes(":"))
    }

    fn rest_of_text(&mut self) -> Option<String> {
        let (mut letters, mut units) = (self.rest.chars(), Vec::new());
        loop {
            match letters.next()? {
                '"' => break,
                '\0'..' ' => return None,
                '\\' => units.push(match letters.next()? {
                    letter @ ('"' | '\\' | '/') => letter as u16,
                    'b' => 0x08,
                    't' => 0x09,
                    'n' => 0x0a,
                    'f' => 0x0c,
                    'r' => 0x0d,
                    'u' => (0..4)
                        .try_fold(0, |unit, _| Some(unit << 4 | letters.next()?.to_digit(16)? as u16))?,
                    _ => return None,
                }),
                letter => units.extend_from_slice(letter.encode_utf16(&mut [0; 2])),
            }
        }
        self.rest = letters.as_str();
        Some(String::from_utf16_lossy(&units))
    }

    fn number(&mut self) -> Option<&'a str> {
        fn after_digits(text: &str) -> Option<&str> {
            Some(text.trim_start_matches(|letter: char| letter.is_ascii_digit()))
                .filter(|rest| rest.len() < text.len())
        }
        let unsigned = self.rest.strip_prefix('-').unwrap_or(self.rest);
        let mut rest = unsigned.strip_prefix('0').or_else(|| after_digits(unsigned))?;
        if let Some(fraction) = rest.strip_prefix('.') {
            rest = after_digits(fraction)?;
        }
        if let Some(exponent) = rest.strip_prefix(['e', 'E']) {
            rest = after_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent))?;
        }
        let number = &self.rest[..self.rest.len() - rest.len()];
        self.rest = rest;
        Some(number)
    }

    fn takes(&mut self, word: &str) -> bool {
        self.skip_space();
        self.rest.strip_prefix(word).map(|rest| self.rest = rest).is_some()
    }

    fn skip_space(&mut self) {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_what_javascript_takes() {
        for good in ["-0", "1e+19", "1E400", " [ ] ", r#"{"a" : [1.5, {}], "a": null}"#, r#""\/\u00e9""#] {
            assert!(parse(good).is_some(), "{good}");
        }
        let bad = [
            "",
            "01",
            "1.",
            "+1",
            "-",
            "1e",
            "[1,]",
            "[1}",
            "{1:2}",
            r#"{"a"}"#,
            "\"\n\"",
            r#""\u12""#,
            "1 1",
        ];
        for bad in bad.into_iter().chain(["undefined", "NaN", "[", r#""\x""#, r#"{"a":1,}"#]) {
            assert_eq!(parse(bad), None, "{bad}");
        }
    }

    #[test]
    fn what_rust_cannot_hold_is_mended() {
        assert_eq!(parse(r#""\ud83d \ud83d\ude00""#), Some(Json::Text("\u{fffd} 😀".into())));
        let nested =
            |depth: usize, inner: &str| ["[".repeat(depth), inner.into(), "]".repeat(depth)].concat();
        assert_eq!(parse(&nested(100_000, "1")), parse(&nested(MAX_DEPTH, "null")));
        assert_ne!(parse(&nested(MAX_DEPTH, "1")), parse(&nested(MAX_DEPTH, "null")));
    }
}
