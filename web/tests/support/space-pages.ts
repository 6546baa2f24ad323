// What people do in the app's spaces.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';

import type { Person } from './person.js';
import { arrive } from './screens.js';
import { type World, eventually } from './world.js';

export const card = ({ page }: Person, title: string) => page.locator('article', { hasText: title });

export const lists = ({ page }: Person, titles: string[], selector = '.boards strong') =>
  eventually(async () => assert.deepEqual(await page.locator(selector).allTextContents(), titles));

export const hasUnread = (person: Person, titles: string[]) =>
  lists(person, titles, 'article:has(.unread) strong');

export async function open(person: Person, title: string): Promise<void> {
  await card(person, title).getByRole('link').click();
  await person.page.locator('canvas.interactive').waitFor();
}

export async function toList({ page }: Person): Promise<void> {
  await page.getByTitle('All the boards of this space').click();
  await page.getByRole('heading', { name: 'Boards', exact: true }).waitFor();
}

export async function write(person: Person, text: string): Promise<void> {
  await person.type(text);
  await person.sees('Saved');
}

/** Ada's space “Design”, with her at its list. Its board “Plan” has notes. */
export async function design(world: World): Promise<Person> {
  const ada = await arrive(world, 'Ada');
  await ada.page.getByLabel('Title of a new board').fill('Design');
  await ada.click('New space');
  await lists(ada, ['Design', 'First board']);
  await ada.createBoard('Plan');
  await write(ada, 'Ship it');
  await toList(ada);
  return ada;
}

export async function invite(
  world: World,
  ada: Person,
  name: string,
  role: 'Can view' | 'Can edit' | 'Admin',
): Promise<Person> {
  const person = await arrive(world, name, await ada.inviteLink(role));
  await card(person, 'Plan').waitFor();
  return person;
}

export async function downloadedNotes(person: Person): Promise<string> {
  const [file] = await Promise.all([person.page.waitForEvent('download'), person.click('Download my copy')]);
  return (JSON.parse(readFileSync(await file.path(), 'utf8')) as { notes: string }).notes;
}

export const trash = (person: Person, title: string) => person.click(`Move “${title}” to the trash`);
export const openTrash = ({ page }: Person) => page.getByRole('button', { name: /^Trash/ }).click();
