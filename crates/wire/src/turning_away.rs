//! What a node answers, in place of any handshake, to a connection that it has no time for.
//!
//! A caller says in its first bytes how much it needs one.
//!
//! The answer is plain HTTP, so that a proxy understands it too. Anyone on the path can forge it.

use std::time::Duration;

/// No device stays away for longer on such a word.
pub const LONGEST_RETRY: Duration = Duration::from_secs(30);

const START: &str = "HTTP/1.1 503 Service Unavailable\r\nRetry-After: ";

/// Why a device dials, most pressing first. A node that is short of time lets those in first. It cannot check the claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It has no session that works, and has edits to save or a caller that waits.
    Editing,
    /// It has none, and shows a board.
    Viewing,
    /// It is idle, or is served elsewhere.
    Other,
}

impl Need {
    pub const ALL: [Need; 3] = [Need::Editing, Need::Viewing, Need::Other];

    /// What a device offers by ALPN, which TLS sends in the clear. No node selects it.
    pub fn protocol(self) -> Option<&'static [u8]> {
        match self {
            Need::Editing => Some(b"tessellate-editing"),
            Need::Viewing => Some(b"tessellate-viewing"),
            Need::Other => None,
        }
    }

    /// Parsing the hello would cost more than turning its sender away, and would prove nothing.
    pub fn claimed_in(first_bytes: &[u8]) -> Need {
        let has = |name: &[u8]| first_bytes.windows(name.len()).any(|bytes| bytes == name);
        Need::ALL.into_iter().find(|need| need.protocol().is_some_and(has)).unwrap_or(Need::Other)
    }
}

/// The time is rounded up to whole seconds.
pub fn answer(retry: Duration) -> String {
    let seconds = retry.as_millis().div_ceil(1000);
    format!("{START}{seconds}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
}

/// When to come back, if a connection's first bytes are an [`answer`].
pub fn parse(bytes: &[u8]) -> Option<Duration> {
    let seconds = bytes.strip_prefix(START.as_bytes())?.split(|byte| *byte == b'\r').next()?;
    Some(Duration::from_secs(str::from_utf8(seconds).ok()?.parse().ok()?).min(LONGEST_RETRY))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_is_rounded_up_and_capped_and_nothing_else_passes_for_one() {
        let read = |ms| parse(answer(Duration::from_millis(ms)).as_bytes()).map(|retry| retry.as_secs());
        assert_eq!([1, 2_001, 99_000].map(read), [Some(1), Some(3), Some(30)]);
        assert_eq!([&b"\x16\x03\x03"[..], START.as_bytes(), b""].map(parse), [None; 3]);
    }
}
