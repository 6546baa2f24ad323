//! A store that is encrypted with the app's key.

use tessellate_sdk::{
    Client, Enrolment, Error, Salvage, SqliteStorage, Store, generate_recovery_key, unlock,
};

use crate::harness::{Relays, holds};

const WORDS: &str = "the words to keep secret";

#[tokio::test(flavor = "multi_thread")]
async fn a_store_takes_a_key_and_then_opens_with_no_other() {
    let relays = Relays::start();
    let (home, enrolment) = (relays.path("app"), Enrolment::NewUser(generate_recovery_key()));
    let (storage, key) = (|| SqliteStorage::open(&home).unwrap(), [1; 32]);
    let client = Client::create(storage(), relays.options(0), enrolment).unwrap();
    let (group, created) = client.create_group(WORDS).unwrap();
    created.await.unwrap();
    let (blob, saved) = group.open_board().unwrap().add_attachment(WORDS.repeat(9_000).as_bytes()).unwrap();
    saved.await.unwrap();
    client.close().await.unwrap();
    let second = Enrolment::NewUser(generate_recovery_key());
    assert!(Client::create(storage(), relays.options(0).storage_key([3; 32]), second).is_err());
    assert!(holds(&home, WORDS.as_bytes()), "a refused call gives the store no key");

    for _ in 0..2 {
        let client = Client::open(storage(), relays.options(0).storage_key(key)).unwrap();
        let board = client.group(group.id()).open_board().unwrap();
        assert!(board.attachment(blob).await.unwrap() == WORDS.repeat(9_000).as_bytes());
        board.add_attachment(WORDS.as_bytes()).unwrap().1.await.unwrap();
        assert!(!holds(&home, WORDS.as_bytes()));
        client.close().await.unwrap();

        let rows = storage().scan(&[]);
        for options in [relays.options(0), relays.options(0).storage_key([2; 32])] {
            assert_eq!(Client::open(storage(), options).err(), Some(Error::WrongStorageKey));
        }
        assert!(storage().scan(&[]) == rows);
    }
    let salvaged = Salvage::of(&unlock(storage(), &key).unwrap()).attachment(group.id(), blob).unwrap();
    assert!(salvaged == Some(WORDS.repeat(9_000).into_bytes()));
}
