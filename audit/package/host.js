// Runs members in Chromium or in this process. It reads calls and writes answers and boards, as lines of JSON.

import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';

const [platform, federationFile, seconds] = process.argv.slice(2);
const federation = readFileSync(federationFile, 'utf8');
const root = process.cwd();
const say = (line) => console.log(JSON.stringify(line));

async function inNode() {
  const { Member } = await import('./member.js');
  return async (device, print) => {
    const member = new Member({ federation, name: join(root, device) }, Number(seconds), print);
    return (words) => member.call(...words);
  };
}

async function inChromium() {
  const [{ build, preview }, { chromium }] = await Promise.all([import('vite'), import('playwright-core')]);
  await build({ root, logLevel: 'error' });
  const site = await preview({ root, logLevel: 'error', preview: { host: '127.0.0.1', port: 0 } });
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? '/usr/bin/chromium',
    args: [`--ignore-certificate-errors-spki-list=${process.env.RELAYS_KEY_DIGEST}`],
  });
  return async (device, print) => {
    const page = await browser.newPage();
    await page.exposeFunction('printBoard', print);
    await page.goto(site.resolvedUrls.local[0]);
    const settings = [{ federation, name: device }, Number(seconds)];
    await page.evaluate((settings) => void (window.member = new Member(...settings, printBoard)), settings);
    return async (words) => {
      const answer = await page.evaluate((words) => member.call(...words), words);
      if (words[0] === 'close') await page.close();
      return answer;
    };
  };
}

const start = await (platform === 'chromium' ? inChromium() : inNode());
const members = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const { device, words } = JSON.parse(line);
  if (!members.has(device)) members.set(device, start(device, (board) => say({ device, board })));
  members
    .get(device)
    .then((call) => call(words))
    .catch((error) => ({ exit: -1, out: '', err: String(error) }))
    .then((answer) => say({ device, answer }));
}
process.exit();
