import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { join } from 'node:path';

import { type World, eventually } from './world.js';

/** Searches the browsers' profiles and the stores of Node.js. */
export function filesWith({ folder }: World, secret: string): string[] {
  const holds = (file: string) => {
    try {
      return readFileSync(file).includes(secret);
    } catch {
      // It has just gone.
      return false;
    }
  };
  return filesIn(folder).filter(holds);
}

/**
 * Chromium deletes files in the background, and tells no page when it has. One search can miss a secret that a
 * compaction is moving to a new file, so three in a row must find nothing.
 */
export function leavesFiles(world: World, secret: string): Promise<void> {
  return eventually(() => {
    for (let search = 0; search < 3; search++) assert.deepEqual(filesWith(world, secret), []);
    return Promise.resolve();
  });
}

function filesIn(folder: string): string[] {
  try {
    return readdirSync(folder, { withFileTypes: true })
      .filter(({ name }) => name !== 'node_modules' && name !== 'relays')
      .flatMap((entry) =>
        entry.isDirectory() ? filesIn(join(folder, entry.name)) : join(folder, entry.name),
      );
  } catch {
    return [];
  }
}
