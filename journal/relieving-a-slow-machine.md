# Relieving a slow machine

At an eighth of the peak, [10,000 devices were away from their relay](an-eighth-after-the-redesigns.md#what-to-do-next) because some machines stayed slow, and each paid a detour. A machine that is slow for minutes should lose shards to its own relay instead.
`tessellate operator relieve` does that. These choices were made by argument, and **no run has yet measured what it gains.**

| Question | Choice | What we rejected |
|---|---|---|
| Who decides? | A command beside the operator's keys | Nodes that sign moves by themselves could sign two maps as one version, and would judge while they are slow. |
| How do shards move? | By an ordinary plan, signed only while none is under way | A forced map can [lose a relay's votes](bugs/shard-moved-back-never-votes.md). |
| What does it remember? | Nothing. Limits follow from the map, and a start or a move begins a new period. | A file of its own could disagree with the map after a kill. |
| How much at once? | An eighth of a share, which is one step of a plan among 32 nodes | Sizing the move by the wait. A wait grows steeply near saturation, and says little about how much is too much. |
| Which shards? | Those that the node has had longest | The busiest. One very busy board would then make each node slow in turn. |
| Which heir? | A prompt one with at least an even share | A relieved node looks the most prompt of all, and shards would go back and forth. |
| Do shards come back? | Not by this command | It could not tell its own moves from those that an operator made for a busy board. |
| A node is silent. | Nothing moves. | It may hold a newer map, or be keeping shards. |

## What it costs, and cannot do

- A move adds work to the slow node, and its heir compares the votes of [all its groups](moves-without-a-restart.md) at each step. Hence the two minutes.
- Relays that divide their shards differently have more trunks and smaller batches. Each heir gains one peer at each other relay.
- It moves an owner's work. The devices that a slow machine serves as a gateway stay with the ladder.
- A node so slow that it never catches up with its peers signs no step, and has to be replaced.
