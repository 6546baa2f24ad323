# Rows changed without a new version of the store

A model tester made one edit with 0.8 and went back to 0.7, which called the store damaged. Release 0.8 had added fields to rows and kept the store's version. The app made it worse, since it could start from its older cached page, and then told its user to free disk space.

The version is now 7. `rows_change_only_with_a_new_version` compares a digest of every stored type with the last release's, and fails if one differs under the same version. It reads the source, since the types are private and a workload would miss the rare ones. A store that 0.8 has written stays a riddle to 0.7, which nothing can change now.

A page of the app now makes itself the cached one as soon as it has opened the device, and a newer store is explained as an update. The tests are in `web/tests/app-truth.test.ts`. If the network then fails before the service worker has fetched the rest, an offline start lists the boards and cannot open one.
