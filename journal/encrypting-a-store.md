# Encrypting a device's store

## Problem

Whoever could read a device's files had its keys and all of its boards. An app that has a safer place for one key had no way to use it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| SQLCipher in the SDK, and WebCrypto in the package | Written twice, and an app's own `Storage` gets nothing. |
| Encrypt the rows' keys as well | The core scans by prefix and reads ids out of keys. It would need a second index, to hide ids that relays know anyway. |
| **One wrapper around `Store`, which seals each value** | 28 bytes a row, with the AES-256-GCM that the core has already. |

## Design

A value that does not open is handed on empty, and so fails its row's checksum. The [rules for damage](damage-in-a-devices-store.md) then apply as they are.
That would make a wrong key look like damage, and damaged boards are erased. So one row, the mark, is checked before anything else is read.
The account's row is a second witness, so damage to the mark alone locks nobody out. For the same reason there is no stored salt and no wrapped key: no single row is needed to open the others.
The price is that a key cannot be changed without rewriting every row, which is not built. Nonces are random, which is safe for about four billion writes under one key.

An existing store is rewritten in steps of about 4 MiB, since it may not fit in memory. No progress is stored. A row that opens is encrypted already, and any other is taken for plain until the mark says that the pass is over.
The pass ends with [shredding](shredding-in-a-browser.md). It refuses a store of a later release, and one whose account is not sound, which a wrong key would otherwise encrypt a second time.
On a loaded machine, in one run each, 300 MB took a key in 10 s in Node.js and 38 s in Chromium.
