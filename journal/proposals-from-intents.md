# Commits carry no proposals, and MLS follows a seed

## Problem

Relays must vote only for commits whose every change has an authorised intent, and one bad key package must not sink a
batch. The simulator must also replay byte for byte, although mls-rs draws its own randomness and reads the clock.

## Proposals

The obvious design puts proposals in the commit and matches them against the intents. That needs a matcher that is right
in both directions, and sends each key package twice. Instead the roster's rule produces the proposals, and every party
gives them to mls-rs as local ones. A commit that brings any of its own is refused, and so is an external commit.

That moves some of MLS's checks to us:

| Gap | How it was found | Remedy |
|---|---|---|
| A local Remove or Update needs no path, so a removal could change no secret | Reading mls-rs | The rule says whether there is a path. |
| An observer accepts a path that is too short, and members then index past its end | Reading mls-rs; the panic was not reproduced | The path's length is worked out beforehand. |
| A low-order key in the tree makes every later path fail to build | Reading; a test shows the backend's error | That share is sealed to a throwaway key. |
| A repeated leaf key or odd capabilities fail the whole batch | Reading mls-rs | Each leaf is checked alone first. |
| A commit with no proposals always gets a path | The first test run | A no-op proposal. |

Signatures are verified with ed25519-dalek on every platform. aws-lc is faster, but a browser and a relay that disagreed
on a crafted signature would disagree on an outcome.

## Randomness

A test-only provider would leave production's untested. There is one provider, and each call borrows a seed from the
caller's generator through a thread-local, because mls-rs has no parameter for one. mls-rs is always told that the time
is zero, and expiry is a rule of the roster.

This also made pending secrets small. A proposed commit, a key update and a key package are each stored as a seed and
made again when needed. A device keeps up to 64 proposals for one slot, at about 100 bytes each instead of a copy of the group.
