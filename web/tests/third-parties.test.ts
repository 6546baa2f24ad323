// The app contacts only its site and the relays. Any other request is noted and dropped in the browser.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, createServer } from 'node:net';
import { join } from 'node:path';
import { after, afterEach, beforeEach, test } from 'node:test';

import * as Y from 'yjs';

import { WEB } from '../scripts/cluster.js';
import { dropFile, newBoard, pasteNoise, program, write } from './support/canvas.js';
import { Person } from './support/person.js';
import { World, eventually } from './support/world.js';

/** A stand-in, which also hears of a connection that carries no request. */
const thirdParty = createServer((socket) => strays.push('a connection') && socket.destroy());
await once(thirdParty.listen(0, '127.0.0.1'), 'listening');
after(() => thirdParty.close());
const ELSEWHERE = `http://127.0.0.1:${(thirdParty.address() as AddressInfo).port}/third-party`;

const world = await World.start();
after(() => world.stop());
const visitor = await world.visitor(join(WEB, 'app'));
const { context, url: site } = visitor;
const [strays, violations, lostFonts] = [[], [], []] as [string[], string[], string[]];
let areFontsLost = false;
// It would answer for the site from its cache.
await context.addInitScript(
  'if (top === self && isSecureContext) navigator.serviceWorker.register = () => new Promise(() => {})',
);
await context.route('**', (route) => {
  const url = route.request().url();
  const list = !url.startsWith(site) ? strays : areFontsLost && url.includes('/fonts/') && lostFonts;
  return list && list.push(url) ? route.abort() : route.continue();
});
context.on('console', (line) => /Content Security Policy/i.test(line.text()) && violations.push(line.text()));
const sockets: string[] = [];
context.on('page', (page) => page.on('websocket', (socket) => sockets.push(socket.url())));
const ada = await Person.enter(visitor, 'Ada', '');
const { page } = ada;

let link: string;
beforeEach(async () => void (link = await newBoard(ada)));
afterEach(() => assert.deepEqual(strays.splice(0), []));

test('the policy stands in the way of nothing that the app does, and sockets go only to the relays', async () => {
  await write(ada, [500, 300], 'Plan 计划');
  await pasteNoise(ada, [700, 500], 1600);
  await ada.seesShapes(['image', 'text']);
  await ada.sees('Saved');
  await page.mouse.click(990, 130);
  await page.keyboard.press('Control+Shift+e');
  await context.grantPermissions(['clipboard-read', 'clipboard-write']);
  await page.locator('.ImageExportModal canvas').waitFor();
  await page.keyboard.press('Escape');
  await page.mouse.click(990, 130);
  await page.keyboard.press('Control+a');
  await page.mouse.click(700, 500, { button: 'right' });
  await page.getByTestId('copyAsSvg').click();
  await eventually(async () => {
    const svg = await page.evaluate(() => navigator.clipboard.readText());
    assert.ok(
      svg.includes('data:font/woff2') && svg.includes('<image'),
      'the export lacks a font or the image',
    );
  });
  assert.deepEqual(violations, []);
  const relays = await (await fetch(`${site}federation.toml`)).text();
  assert.ok(sockets.length > 0);
  assert.deepEqual(
    sockets.filter((url) => !relays.includes(new URL(url).host)),
    [],
  );
});

test('a worker that is started from memory, and so under the policy, reaches the relays', async () => {
  const started = page.waitForEvent('worker');
  await page.evaluate(() => document.dispatchEvent(new Event('freeze')));
  assert.match((await started).url(), /^blob:/);
  await ada.type('Still here');
  await ada.sees('Saving…');
  await ada.sees('Saved');
  assert.deepEqual(violations, []);
});

test('a font that the site does not deliver is asked of nobody else', async () => {
  areFontsLost = true;
  await page.reload();
  await ada.sees('Saved');
  await write(ada, [500, 300], 'Привет 你好');
  await page.evaluate(() => document.fonts.ready);
  assert.ok(lostFonts.some((url) => url.includes('Xiaolai')));
  assert.deepEqual(violations, []);
  areFontsLost = false;
});

test('a page that another editor puts on the board is not run', async () => {
  const html = `<link rel="preconnect" href="${ELSEWHERE}"><img src="${ELSEWHERE}/seen">`;
  const customData = { generationData: { status: 'done', html } };
  const doc = new Y.Doc();
  doc
    .getMap('shapes')
    .set('id', { id: 'id', type: 'iframe', x: 400, y: 200, width: 300, height: 200, customData });
  const embed = { id: 'embed', type: 'embeddable', x: 400, y: 450, width: 300, height: 200, link: ELSEWHERE };
  doc.getMap('shapes').set('embed', embed);
  const other = await program(world, link);
  await other.send(Y.encodeStateAsUpdate(doc));
  await other.page.close();
  await ada.seesShapes(['embeddable', 'iframe']);
  assert.doesNotMatch((await page.locator('iframe').getAttribute('srcdoc')) ?? '', /third-party/);
});

test('nor is one in a dropped drawing, and an image that is only an address is not fetched', async () => {
  const place = { x: 0, y: 0, width: 100, height: 100 };
  const customData = { generationData: { status: 'done', html: `<img src="${ELSEWHERE}/seen">` } };
  const elements = [
    { ...place, id: 'page', type: 'iframe', customData },
    { ...place, id: 'image', type: 'image', fileId: 'file', status: 'saved' },
  ];
  const files = { file: { id: 'file', mimeType: 'image/png', dataURL: `${ELSEWHERE}/a.png` } };
  await dropFile(ada, [600, 400], 'a.excalidraw', JSON.stringify({ type: 'excalidraw', elements, files }));
  await ada.seesShapes(['iframe', 'image']);
  await ada.sees('Saved');
  assert.deepEqual(violations, []);
  assert.doesNotMatch((await page.locator('iframe').getAttribute('srcdoc')) ?? '', /third-party/);
});

test('the policy stops whatever else a script of the app might ask for', async () => {
  const stopped = await page.evaluate(async (url) => {
    const directives = new Set<string>();
    document.addEventListener('securitypolicyviolation', (event) => directives.add(event.effectiveDirective));
    // No frame is allowed at all. Chromium would connect to another host's before it looked at the policy.
    const html = `<img src="${url}"><link rel="stylesheet" href="${url}"><iframe src="/logo.svg"></iframe>`;
    document.body.insertAdjacentHTML('beforeend', html);
    await Promise.allSettled([fetch(url), new FontFace('a', `url(${url})`).load(), import(url)]);
    for (let wait = 0; wait < 100 && directives.size < 6; wait++)
      await new Promise((resolve) => setTimeout(resolve, 50));
    return [...directives].sort();
  }, ELSEWHERE);
  assert.equal(stopped.join(), 'connect-src,font-src,frame-src,img-src,script-src-elem,style-src-elem');
});
