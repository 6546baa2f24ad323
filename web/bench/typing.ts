// The slowest keystroke from a device that is busy with something else, until another member sees it.

import type { Page } from 'playwright-core';

/** Both pages have the same board open. */
export async function whileTyping(typist: Page, watcher: Page, work: () => Promise<unknown>): Promise<void> {
  const watching = watcher.evaluate(async () => {
    const [waits, keys] = [[] as number[], provider.doc.getArray<number>('keys')];
    await new Promise<void>((resolve) => {
      keys.observe(function note({ delta }) {
        const times = delta.flatMap(({ insert }) => (insert ?? []) as number[]);
        waits.push(...times.filter(Boolean).map((time) => Date.now() - time));
        if (!times.includes(0)) return;
        keys.unobserve(note);
        resolve();
      });
    });
    return waits.sort((a, b) => a - b);
  });
  const timer = await typist.evaluate(() =>
    Number(setInterval(() => provider.doc.getArray('keys').push([Date.now()]), 100)),
  );
  await work();
  await typist.evaluate((timer) => {
    clearInterval(timer);
    provider.doc.getArray('keys').push([0]);
  }, timer);
  const waits = await watching;
  const at = (share: number) => waits[Math.round(share * (waits.length - 1))];
  console.log(
    `    ${waits.length} keystrokes meanwhile: median ${at(0.5)} ms, p99 ${at(0.99)}, slowest ${at(1)}`,
  );
}
