# A removed writer's edit was shown after the news of the removal

**Found by** seed 7278024 at f57e921, in which a refused edit ended on every board.

**Cause.** A device that was catching up took the edit at a stale relay, before it knew of the removal. That is allowed, and a writer then publishes such an edit again. But it was gathering updates behind a gap, so it showed the edit only after it had reported five later epochs. To an app, and to the simulator's check, it had merged the edit knowingly.

**Fix.** A device shows what it has gathered before it reports a removal.

**Test.** None is scripted. The seed passes with this change alone, and the seeds' check of removed writers would show it again.
