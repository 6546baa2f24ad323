# Text that was deleted before a board was shared reached its guests

A model tester of 0.5.0 typed a secret, deleted it and then made a link. The guest's store held the secret.

**Cause.** A newcomer read every record since the last snapshot, and a young board had none.

**Fix.** Writers [renew the snapshot](../renewing-snapshots.md) before they share a board and soon after deletions, and relays refuse a newcomer the records under it.
The scripts are in `snapshots::renewing`, each seed ends with such a share, and the planted bug is `share-before-the-renewal`.
