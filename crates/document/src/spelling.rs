//! A block's values, however they are spelt, by which two copies of it are compared.
//!
//! Up to release 0.3 each device
//! stored what its library wrote, and those copies remain. The libraries reorder keys, turn one kind of number
//! into another, drop the key `__proto__`, add options to subdocuments, and change the last digits of numbers in JSON.

use std::collections::BTreeMap;

use super::block::{Block, Content, kind};
use super::json::{self, Json};
use super::reader::{Checked, Reader, Token};
use super::writer::Writer;

impl Writer {
    pub fn values_however_spelt(&mut self, block: &Block) {
        let (Content::List { kind, bytes } | Content::Single { kind, bytes }) = block.content else { return };
        let mut reader = Reader::new(bytes);
        match kind {
            kind::VALUES => (0..block.ids.len()).try_for_each(|_| write_value(self, &mut reader)),
            kind::EMBED => write_encoded_json(self, &mut reader),
            kind::FORMAT => copy_text(self, &mut reader).and_then(|()| write_encoded_json(self, &mut reader)),
            kind::SUBDOCUMENT => copy_text(self, &mut reader),
            _ => return self.0.extend(bytes),
        }
        .expect("it has been read before");
    }
}

fn copy_text(writer: &mut Writer, reader: &mut Reader) -> Checked {
    reader.text().map(|text| writer.text(text))
}

/// Each kind begins with a byte of its own.
fn write_value(writer: &mut Writer, reader: &mut Reader) -> Checked {
    let mut write_number = |tag: u8, bits: u64| writer.0.extend([tag].into_iter().chain(bits.to_le_bytes()));
    match reader.token()? {
        Token::Other(bytes) => writer.0.extend(bytes),
        Token::Integer(number) => write_number(0, number as u64),
        Token::Float(number) if number as i64 as f64 == number => write_number(0, number as i64 as u64),
        Token::Float(number) => write_number(1, if number.is_nan() { u64::MAX } else { number.to_bits() }),
        Token::Array(count) => {
            write_number(2, count.into());
            (0..count).try_for_each(|_| write_value(writer, reader))?;
        }
        Token::Object(count) => {
            let mut members = BTreeMap::new();
            for _ in 0..count {
                let (key, mut value) = (reader.text()?, Writer::default());
                write_value(&mut value, reader)?;
                members.insert(key, value.0);
            }
            members.remove("__proto__");
            write_number(3, members.len() as u64);
            for (key, value) in members {
                writer.text(key);
                writer.0.extend(value);
            }
        }
    }
    Ok(())
}

fn write_encoded_json(writer: &mut Writer, reader: &mut Reader) -> Checked {
    json::parse(reader.text()?).map(|json| write_json(writer, &json)).ok_or("it is not JSON")
}

fn write_json(writer: &mut Writer, json: &Json) {
    match json {
        Json::Null => writer.0.push(0),
        Json::Bool(is_true) => writer.0.extend([1, u8::from(*is_true)]),
        Json::Number(digits) => {
            // Seven significant digits or so, at any magnitude. Adding zero takes the sign off a zero.
            let bits = (digits.parse().unwrap_or(f64::NAN) + 0.0).to_bits();
            writer.0.push(2);
            writer.number(bits.wrapping_add(1 << 28) >> 29);
        }
        Json::Text(text) => {
            writer.0.push(3);
            writer.text(text);
        }
        Json::Array(members) => {
            writer.0.push(4);
            writer.count(members.len());
            members.iter().for_each(|member| write_json(writer, member));
        }
        Json::Object(members) => {
            writer.0.push(5);
            writer.count(members.len());
            for (key, member) in members {
                writer.text(key);
                write_json(writer, member);
            }
        }
    }
}
