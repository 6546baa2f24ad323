//! Decodes updates within bounds that `yrs` does not set.
//!
//! It sizes hash maps by counts that it has not checked, and recurses into values without a limit. A few bytes
//! could so take gigabytes, and a few kilobytes overflow the stack, which no handler can catch.

use std::sync::Arc;

use yrs::encoding::read::{Cursor, Error, Read};
use yrs::updates::decoder::{Decode, Decoder, DecoderV1};
use yrs::{Any, ClientID, ID, Update};

const MAX_DEPTH: usize = 512;
const ARRAY: u8 = 117;
const MAP: u8 = 118;

pub fn decode_update(update: &[u8]) -> Result<Update, Error> {
    let clients: u32 = Cursor::new(update).read_var()?;
    if clients as usize > update.len() {
        return Err(Error::Custom("the update names more writers than it has bytes".into()));
    }
    Update::decode(&mut Bounded(DecoderV1::from(update)))
}

/// Walks one value. If it is all there, every count in it is backed by bytes.
fn check_value(cursor: &mut Cursor, depth: usize) -> Result<(), Error> {
    let Some(&tag @ (ARRAY | MAP)) = cursor.buf.get(cursor.next) else {
        return Any::decode(cursor).map(drop);
    };
    if depth == MAX_DEPTH {
        return Err(Error::Custom(format!("a value is nested more than {MAX_DEPTH} deep")));
    }
    cursor.next += 1;
    for _ in 0..cursor.read_var::<usize>()? {
        if tag == MAP {
            cursor.read_buf()?;
        }
        check_value(cursor, depth + 1)?;
    }
    Ok(())
}

struct Bounded<'a>(DecoderV1<'a>);

macro_rules! forward {
    ($($name:ident -> $output:ty;)*) => {$(
        fn $name(&mut self) -> Result<$output, Error> {
            self.0.$name()
        }
    )*};
}

impl Read for Bounded<'_> {
    forward! { read_u8 -> u8; }

    fn read_exact(&mut self, len: usize) -> Result<&[u8], Error> {
        self.0.read_exact(len)
    }
}

impl Decoder for Bounded<'_> {
    forward! {
        read_ds_clock -> u32;
        read_ds_len -> u32;
        read_left_id -> ID;
        read_right_id -> ID;
        read_client -> ClientID;
        read_info -> u8;
        read_parent_info -> bool;
        read_type_ref -> u8;
        read_len -> u32;
        read_json -> Any;
        read_key -> Arc<str>;
        read_to_end -> &[u8];
    }

    fn reset_ds_cur_val(&mut self) {
        self.0.reset_ds_cur_val();
    }

    fn read_any(&mut self) -> Result<Any, Error> {
        let rest = self.0.read_to_end()?;
        if matches!(rest.first(), Some(&(ARRAY | MAP))) {
            check_value(&mut Cursor::new(rest), 0)?;
        }
        self.0.read_any()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One writer's one item: a value in the root map "m", under the key "k".
    fn update_with(value: &[u8]) -> Vec<u8> {
        [&[1, 1, 7, 0, 0x28, 1, 1, b'm', 1, b'k', 1], value, &[0]].concat()
    }

    #[test]
    fn deep_values_are_refused_before_they_overflow_the_stack() {
        let nested = |depth| update_with(&[[ARRAY, 1].repeat(depth), vec![126]].concat());
        assert!(decode_update(&nested(MAX_DEPTH)).is_ok());
        assert!(decode_update(&nested(MAX_DEPTH + 1)).is_err());
        assert!(decode_update(&nested(30_000)).is_err());
    }

    #[test]
    fn a_count_with_nothing_behind_it_reserves_no_memory() {
        assert!(decode_update(&update_with(&[MAP, 1, 1, b'x', 126])).is_ok());
        // The library would fail to reserve this much, and say so.
        let map = update_with(&[MAP, 255, 255, 255, 255, 255, 255, 255, 1]);
        assert!(matches!(decode_update(&map), Err(Error::EndOfBuffer(_))));
        assert!(matches!(decode_update(&[241, 255, 255, 255, 1, 255, 1, 255, 31, 3]), Err(Error::Custom(_))));
    }
}
