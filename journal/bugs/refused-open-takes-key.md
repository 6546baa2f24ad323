# A refused call gave a store its key

A model tester found this before the release.

`Tessellate.open()` with a recovery key and a `storageKey` rejected with `has-device` if another user's device was there. It had encrypted that user's store by then, so its owner got `wrong-key`, and lost any unsent work.
`Client::create` did the same, with a key that an app would probably throw away after the error.

The package now opens the device in memory first, and encrypts only if nothing refuses it. `Client::create` never encrypts existing rows.
`Client::open` still encrypts before it checks the federation, since there the app has said that both the device and the key are its own.

Tests: "an `open()` that is refused gives the store no key" and `a_store_takes_a_key_and_then_opens_with_no_other`.
