// What a company does as the owner of its groups.

import type { UserId } from '../types.js';
import type { Started } from './core.js';
import type { CallDriver } from './repeatable.js';
import type { Once } from './started-calls.js';

export function makeOwnerCalls(driver: CallDriver, once: Once) {
  return {
    createOwned: async (title: string, owner: UserId) => {
      const lookup = driver.act((core) => core.lookUpOwner(owner));
      try {
        await driver.until(() => once.hasRun || lookup.isAnswered() || undefined);
        const { change, result } = once((core) => core.createOwnedGroup(title, lookup) as Started);
        await driver.outcome(change);
        return result;
      } finally {
        lookup.free();
      }
    },
    offboard: (user: UserId, successor?: UserId) =>
      driver.outcome(once((core) => core.offboard(user, successor))),
    groupsAwaiting: (change: number) => driver.core.groupsAwaiting(change),
  };
}
