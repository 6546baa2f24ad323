// Two people with a board that has the version “Draft”.

import { arrive, newBoard } from './canvas.js';
import type { Person } from './person.js';
import type { World } from './world.js';

export async function withVersionOf(world: World, fill: (ada: Person, bo: Person) => Promise<unknown>) {
  await world.closeProfiles();
  const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
  const link = await newBoard(ada, bo);
  await fill(ada, bo);
  await ada.sees('Saved');
  await ada.click('History');
  await ada.page.getByLabel('Name of a new version').fill('Draft');
  await ada.click('Save');
  await ada.sees('Draft');
  await ada.click('Close');
  return { ada, bo, link };
}

export async function restore(person: Person): Promise<void> {
  await person.click('History');
  await person.page.getByText('Draft', { exact: true }).click();
  await person.click('Restore');
}

export const hasRestored = ({ page }: Person) => page.locator('dialog').waitFor({ state: 'detached' });
