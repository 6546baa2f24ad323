# The federation's keys have three weak points (open)

**Found by** a model, when [changes to the federation](../federation-changes.md) were designed. None is within the guarantees.

| Weak point | Why it is still there |
|---|---|
| One lying operator can fork the chain of amendments, if two pairs of honest ones each endorse another proposal. | Two sets of three among five may share only the liar, so no rule with three endorsements prevents it. Four would. But then no operator could be replaced while one other is away, and amendments that already have three must stay valid, so a liar could go on using the old form. |
| Whoever holds three retired keys can mislead a device that has a file from before their retirement. | That device knows nothing that the thief does not. Only a newer file helps, so retired keys must be destroyed. |
| The key that signs tokens cannot be changed. | It needs a new kind of amendment and a command, which is a feature. A stolen one admits users to the relays, and to no group. |

**Test.** `one_lying_operator_cannot_fork_the_keys` shows the first, and is marked as expected to fail.
