// Users in either runtime, with stores on the disk. `RUNTIME` chooses one.

import type { User } from '../tests/support/harness.js';
import { type World, openTab } from '../tests/support/world.js';

export const RUNTIMES = process.env.RUNTIME ? [process.env.RUNTIME] : ['Node.js', 'Chromium'];

export async function userIn(runtime: string, world: World, root: string): Promise<User> {
  let visitor = await world.visitor(root, { isOnDisk: runtime === 'Chromium' });
  if (runtime !== 'Chromium') visitor = { ...visitor, context: world.nodeProfile(root) };
  const page = await openTab(visitor);
  return { ...visitor, page, id: await page.evaluate(() => lib.start()) };
}
