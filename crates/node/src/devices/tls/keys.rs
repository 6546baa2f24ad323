//! The key of one direction, and its count of records.

use anyhow::{Result, anyhow, bail};
use aws_lc_rs::aead::{
    AES_128_GCM, Aad, Algorithm, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey,
};
use rustls::ConnectionTrafficSecrets;
use zeroize::Zeroizing;

use super::{DATA, HEADER_BYTES};

/// A copy would use a nonce again.
#[cfg_attr(test, derive(Clone))]
pub struct Keys {
    pub sequence: u64,
    algorithm: &'static Algorithm,
    key: Zeroizing<[u8; 32]>,
    iv: [u8; NONCE_LEN],
}

impl Keys {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Keys> {
        let (algorithm, given, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&CHACHA20_POLY1305, key, iv),
            _ => bail!("this cipher was not offered"),
        };
        let mut key = Zeroizing::new([0; 32]);
        key[..algorithm.key_len()].copy_from_slice(given.as_ref());
        Ok(Keys { sequence, algorithm, key, iv: iv.as_ref().try_into()? })
    }

    /// Computing its tables takes less time than fetching them from memory.
    pub fn expand(&self) -> LessSafeKey {
        let key = UnboundKey::new(self.algorithm, &self.key[..self.algorithm.key_len()]);
        LessSafeKey::new(key.expect("it has the cipher's length"))
    }

    /// Appends one record with both parts. `key` is from [`Keys::expand`].
    pub fn seal(&mut self, key: &LessSafeKey, parts: [&[u8]; 2], kind: u8, out: &mut Vec<u8>) -> Result<()> {
        let bytes = parts[0].len() + parts[1].len() + 1 + self.algorithm.tag_len();
        let ([high, low], start) = (u16::try_from(bytes)?.to_be_bytes(), out.len());
        let header = [DATA, 3, 3, high, low];
        out.reserve(HEADER_BYTES + bytes);
        [&header, parts[0], parts[1], &[kind]].into_iter().for_each(|part| out.extend_from_slice(part));
        let body = &mut out[start + HEADER_BYTES..];
        let Ok(tag) = key.seal_in_place_separate_tag(self.next_nonce(), Aad::from(header), body) else {
            out.truncate(start);
            return Err(anyhow!("the cipher has failed"));
        };
        out.extend_from_slice(tag.as_ref());
        Ok(())
    }

    /// `None` unless it is the device's next record.
    pub fn open<'a>(
        &mut self,
        key: &LessSafeKey,
        header: &[u8; HEADER_BYTES],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        key.open_in_place(self.next_nonce(), Aad::from(header), sealed).ok()
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[NONCE_LEN - 8..]
            .iter_mut()
            .zip(self.sequence.to_be_bytes())
            .for_each(|(byte, with)| *byte ^= with);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}
