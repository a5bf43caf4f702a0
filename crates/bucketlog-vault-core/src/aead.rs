//! AES-256-GCM with a zero nonce, for keys that encrypt one message.
//!
//! It uses AWS-LC, except on WebAssembly, for which that does not build.

#[cfg(not(target_family = "wasm"))]
pub use native::{open_in_place, seal_in_place};
#[cfg(target_family = "wasm")]
pub use portable::{open_in_place, seal_in_place};

pub const TAG_BYTES: usize = 16;

#[cfg(not(target_family = "wasm"))]
mod native {
    use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

    /// Returns the tag.
    pub fn seal_in_place(key: &[u8; 32], associated_data: &[u8], text: &mut [u8]) -> [u8; super::TAG_BYTES] {
        let (key, nonce) = prepare_key(key);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(associated_data), text);
        tag.expect("the length is within the AES-GCM limit").as_ref().try_into().expect("a tag has 16 bytes")
    }

    /// `text` ends with the tag. Returns false if it is not authentic.
    pub fn open_in_place(key: &[u8; 32], associated_data: &[u8], text: &mut [u8]) -> bool {
        let (key, nonce) = prepare_key(key);
        key.open_in_place(nonce, Aad::from(associated_data), text).is_ok()
    }

    fn prepare_key(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("an AES-256 key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

#[cfg(any(test, target_family = "wasm"))]
mod portable {
    use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit, Nonce};

    use super::TAG_BYTES;

    pub fn seal_in_place(key: &[u8; 32], associated_data: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = Aes256Gcm::new(key.into()).encrypt_inout_detached(&Nonce::default(), associated_data, text.into());
        tag.expect("the length is within the AES-GCM limit").into()
    }

    pub fn open_in_place(key: &[u8; 32], associated_data: &[u8], text: &mut [u8]) -> bool {
        let Some((text, tag)) = text.split_last_chunk_mut::<TAG_BYTES>() else { return false };
        Aes256Gcm::new(key.into())
            .decrypt_inout_detached(&Nonce::default(), associated_data, text.into(), &(*tag).into())
            .is_ok()
    }
}

#[cfg(all(test, not(target_family = "wasm")))]
mod tests {
    use super::*;

    #[test]
    fn portable_implementation_equals_the_native_one() {
        for length in [0, 1, 16, 1000] {
            let [mut sealed, expected] = [portable::seal_in_place, native::seal_in_place].map(|seal| {
                let mut text = vec![7; length];
                let tag = seal(&[1; 32], b"header", &mut text);
                [&text[..], &tag].concat()
            });
            assert_eq!(sealed, expected);
            assert!(!portable::open_in_place(&[1; 32], b"altered", &mut sealed.clone()));
            assert!(portable::open_in_place(&[1; 32], b"header", &mut sealed));
            assert_eq!(sealed[..length], vec![7; length]);
        }
    }
}
