//! Keeps the trace readable.

/// A value's debug form on one line, with byte strings cut down to their length.
pub struct Brief<'a, T>(pub &'a T);

impl<T: std::fmt::Debug> std::fmt::Display for Brief<'_, T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let text =
            format!("{:?}", self.0).replace("Incarnation { key: 0, count: ", "{").replace("RelayId", "r");
        let mut rest = &text[..];
        while let Some((before, quoted)) = rest.split_once("b\"") {
            let mut characters = quoted.char_indices();
            let mut length = 0;
            rest = "";
            while let Some((index, character)) = characters.next() {
                match character {
                    '"' => {
                        rest = &quoted[index + 1..];
                        break;
                    }
                    '\\' if matches!(characters.next(), Some((_, 'x'))) => _ = characters.nth(1),
                    _ => {}
                }
                length += 1;
            }
            write!(f, "{before}<{length} B>")?;
        }
        f.write_str(rest)
    }
}
