# A starved node that becomes the only other relay saves slowly

**Open.** It was found while nodes learnt to [step aside](../stepping-aside.md), which has the two attempts that failed.

On 0.4% of a processor, the node is sent the 70 batches that waited, and signs each before and after it has filled its gap. A save still takes over 2 s four seconds later. Holding batches until the gap is filled should halve the signatures, and has not been tried.

**Test.** `a_starved_node_saves_edits_promptly_once_it_is_the_only_other_relay`, in `crates/sim/tests/edits/overload.rs`, is expected to fail. It used to be switched off.
