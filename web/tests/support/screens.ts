// For the tests of what the app's screens say.

import { join } from 'node:path';

import type { Locator, Page } from 'playwright-core';

import { WEB } from '../../scripts/cluster.js';
import type { Line } from './line.js';
import { Person } from './person.js';
import { type World, openTab } from './world.js';

const DELAY_MS = 25;
const MAJORITY = ['tokyo', 'sao-paulo', 'sydney'];

export async function arrive(world: World, name: string, link = ''): Promise<Person> {
  const person = await Person.arrive(world, name, link);
  person.line.delayMs = DELAY_MS;
  return person;
}

/** A browser at the welcome screen. */
export async function newBrowser(world: World, hash = ''): Promise<{ page: Page; line: Line }> {
  const visitor = await world.visitor(join(WEB, 'app'));
  const page = await openTab({ ...visitor, url: await visitor.line.reroute(visitor.url) }, hash);
  visitor.line.delayMs = DELAY_MS;
  return { page, line: visitor.line };
}

export async function signIn(page: Page, name: string, secret: string): Promise<void> {
  await button(page, 'I already use Tessellate elsewhere').click();
  await page.getByLabel('Your name').fill(name);
  await page.getByLabel('Device code or recovery key').fill(secret);
  await button(page, 'Start').click();
}

export async function withThreeRelaysDown(world: World, work: () => Promise<void>): Promise<void> {
  for (const relay of MAJORITY) world.signalRelay(relay, 'SIGSTOP');
  try {
    await work();
  } finally {
    for (const relay of MAJORITY) world.signalRelay(relay, 'SIGCONT');
  }
}

export function button(within: Page | Locator, name: string): Locator {
  return within.getByRole('button', { name, exact: true });
}

export function row(page: Page, text: string): Locator {
  return page.locator('dialog > ul > li').filter({ hasText: text });
}

export async function confirm(within: Page | Locator, label: string): Promise<void> {
  await button(within, label).click();
  await within.locator('button.danger').click();
}

export async function goHome({ page }: Person): Promise<void> {
  await page.getByRole('link', { name: 'Your boards' }).click();
  await page.getByRole('heading', { name: 'Your boards' }).waitFor();
}

/** From the next load on, notes each text that the first match of `selector` shows, however briefly. */
export async function recordTexts(page: Page, selector: string): Promise<() => Promise<string[]>> {
  await page.addInitScript((selector) => {
    const texts: string[] = [];
    Object.assign(window, { [selector]: texts });
    new MutationObserver(() => {
      const text = document.querySelector(selector)?.textContent;
      if (text && text !== texts.at(-1)) texts.push(text);
    }).observe(document, { subtree: true, childList: true, characterData: true });
  }, selector);
  return () => page.evaluate((selector) => (Reflect.get(window, selector) as string[]).slice(), selector);
}

/** Keeps a transaction open on the device's rows, behind which its writes wait. Returns a way to end it sooner. */
export async function blockWrites(page: Page, forMs = Infinity): Promise<() => Promise<void>> {
  await page.evaluate(async (forMs) => {
    const [database] = await indexedDB.databases();
    const opening = indexedDB.open(database?.name ?? '');
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const rows = opening.result.transaction('rows', 'readwrite').objectStore('rows');
    await new Promise((resolve) => (rows.count().onsuccess = resolve));
    let until = Date.now() + forMs;
    addEventListener('unblock', () => (until = 0), { once: true });
    const block = () => (Date.now() < until ? void (rows.count().onsuccess = block) : opening.result.close());
    block();
  }, forMs);
  return () => page.evaluate(() => void dispatchEvent(new Event('unblock')));
}
