//! What a node answers, in place of any handshake, to a connection that it has no time for.
//!
//! It is plain HTTP, so that a proxy understands it too. Anyone on the path can forge it.

use std::time::Duration;

/// No device stays away for longer on such a word.
pub const LONGEST_RETRY: Duration = Duration::from_secs(30);

const START: &str = "HTTP/1.1 503 Service Unavailable\r\nRetry-After: ";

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
