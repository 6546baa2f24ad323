// Work that is not safe yet: on its way to the disk, in an image that has not gone up, or refused.

import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, beforeEach, test } from 'node:test';

import { WEB } from '../scripts/cluster.js';
import { agree, arrive, dropFile, newBoard, pasteNoise, press, program, write } from './support/canvas.js';
import { Person, type Point } from './support/person.js';
import { blockWrites, button, confirm, row } from './support/screens.js';
import { World, eventually } from './support/world.js';

const AT: Point = [600, 400];

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
let link: string;
beforeEach(async () => {
  for (const { line } of both) line.mend();
  link = await newBoard(ada, bo);
});

const question = ({ page }: Person) => page.getByRole('alertdialog', { name: 'Still saving' });
const isHome = ({ page }: Person) => page.getByRole('heading', { name: 'Your boards' }).waitFor();
const hasPictures = (person: Person) =>
  eventually(async () => {
    const { shapes, files } = await person.scene();
    assert.ok(
      shapes.length > 0 && shapes.every(({ fileId = '' }) => fileId in files),
      'a picture is missing',
    );
  });

/** The same bytes each time, of about 400 KB. */
const PICTURE = Buffer.from(
  await ada.page.evaluate(async () => {
    const [canvas, noise] = [new OffscreenCanvas(400, 300), new ImageData(400, 300)];
    noise.data.set(noise.data.map((_, at) => (at % 4 === 3 ? 255 : Math.random() * 256)));
    canvas.getContext('2d')?.putImageData(noise, 0, 0);
    return Array.from(new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer()));
  }),
);

test('a board that is left by Back or by its link stays open until its work is on the disk', async () => {
  const unblock = await blockWrites(ada.page);
  await pasteNoise(ada, AT, 200);
  await ada.seesShapes(['image']);
  await ada.sees('Saving…');
  await ada.page.goBack();
  await button(question(ada), 'Stay').click();
  await question(ada).waitFor({ state: 'detached' });
  await ada.type('Kept');
  await ada.page.getByRole('link', { name: 'Your boards' }).click();
  await question(ada).waitFor();
  await unblock();
  await isHome(ada);
  await bo.seesNotes('Kept');
  await hasPictures(bo);
});

async function arriveWithQuota(quotaSize: number) {
  // Chromium remembers how much room a database has, so the quota is set before there is one.
  const visitor = await world.visitor(join(WEB, 'app'));
  const url = await visitor.line.reroute(visitor.url);
  const { origin } = new URL(url);
  const session = await visitor.context.newCDPSession(await visitor.context.newPage());
  await visitor.context.route('**/service-worker.js', (route) => route.abort());
  await session.send('Storage.overrideQuotaForOrigin', { origin, quotaSize });
  const cy = await Person.enter({ ...visitor, url }, 'Cy', link);
  await cy.sees('Saved');
  return { cy, visitor, makeRoom: () => session.send('Storage.overrideQuotaForOrigin', { origin }) };
}

test('with storage full the user is told, is asked before leaving, and loses nothing once there is room', async () => {
  const { cy, visitor, makeRoom } = await arriveWithQuota(1 << 20);
  await pasteNoise(cy, AT, 700);
  await cy.sees(/This browser cannot store any more/);
  await cy.type('Kept');
  await cy.page.getByRole('link', { name: 'Your boards' }).click();
  await question(cy).waitFor();
  await makeRoom();
  await isHome(cy);
  await bo.seesNotes('Kept');
  await hasPictures(bo);
  await visitor.context.close();
});

test('pictures that do not fit in the storage keep no other work from going out', async () => {
  const { cy, visitor } = await arriveWithQuota(1 << 20);
  visitor.line.cut();
  for (let count = 0; count < 3; count++) await pasteNoise(cy, [990, 130], 700);
  await cy.sees(/This browser cannot store any more/);
  await cy.type('Kept');
  // Slow enough that no connection is made between two tries that are 2 s apart.
  visitor.line.delayMs = 300;
  visitor.line.mend();
  await bo.seesNotes('Kept');
  await visitor.context.close();
});

test('a picture whose upload was cut is not called saved, and goes up when someone else pastes it', async () => {
  const cy = await arrive(world, 'Cy', link);
  await cy.sees('Saved');
  cy.line.kbitPerS = 100;
  await cy.pasteImage(AT, PICTURE, 'image/png');
  await bo.seesShapes(['image']);
  cy.line.cut();
  await cy.page.context().close();
  await bo.sees('Loading images…');
  await bo.page.mouse.click(...AT);
  await press(bo, 'Delete');
  await bo.seesShapes([]);
  await bo.pasteImage(AT, PICTURE, 'image/png');
  await hasPictures(bo);
  await hasPictures(ada);
  await agree(both);
});

test('a picture that is pasted again after a reload has its own size', async () => {
  await ada.pasteImage(AT, PICTURE, 'image/png');
  await hasPictures(bo);
  await press(ada, 'Delete');
  await agree(both);
  await ada.page.reload();
  await ada.sees('Saved');
  await ada.pasteImage(AT, PICTURE, 'image/png');
  await hasPictures(bo);
  const [image] = (await agree(both)).shapes;
  assert.deepEqual([image?.width, image?.height], [400, 300]);
});

test('a dropped drawing’s image that has no file is a placeholder for both', async () => {
  const elements = [{ id: 'image', type: 'image', fileId: 'lost', x: 0, y: 0, width: 90, height: 90 }];
  await dropFile(ada, AT, 'lost.excalidraw', JSON.stringify({ type: 'excalidraw', version: 2, elements }));
  await bo.seesShapes(['image']);
  await agree(both);
});

test('a pasted image that has no file is left out with a message, and the rest is pasted', async () => {
  const box = { x: 0, y: 0, width: 90, height: 90 };
  const elements = [
    { id: 'image', type: 'image', fileId: 'lost', ...box },
    { id: 'box', type: 'rectangle', ...box },
  ];
  await ada.page.mouse.click(...AT);
  await ada.page.evaluate(
    (text) => {
      const clipboardData = new DataTransfer();
      clipboardData.setData('text/plain', text);
      document.activeElement?.dispatchEvent(new ClipboardEvent('paste', { clipboardData, bubbles: true }));
    },
    JSON.stringify({ type: 'excalidraw/clipboard', elements }),
  );
  await ada.sees(/copied before it had loaded/);
  await bo.seesShapes(['rectangle']);
  await press(ada, 'Escape');
});

test('refused edits stay on offer when their author may edit again, to be saved or discarded', async () => {
  const makeBo = async (label: string) => {
    await ada.click('Share');
    await ada.page.getByLabel('Role of Bo').selectOption({ label });
    await row(witness.page, 'Bo').getByText(label).waitFor();
    await ada.click('Close');
  };
  const isRefused = async (edit: () => Promise<void>) => {
    bo.line.cut();
    await edit();
    await bo.sees('On this device only');
    await makeBo('Can view');
    bo.line.mend();
    await bo.sees(/You can now only view this board/);
    await bo.page.reload();
    await bo.sees('Not saved');
    await makeBo('Can edit');
    await button(bo.page, 'Save them now').waitFor();
    await bo.sees('Not saved');
    await button(bo.page, 'Download my copy').waitFor();
  };
  const witness = await arrive(world, 'Cy', link);
  await witness.click('Share');
  await isRefused(() => bo.type('Kept'));
  await bo.click('Save them now');
  assert.equal((await agree(both)).notes, 'Kept');
  await isRefused(() => bo.type(' and dropped'));
  await confirm(bo.page, 'Discard them');
  assert.equal((await agree(both)).notes, 'Kept');
  await bo.pasteImage(AT, PICTURE, 'image/png');
  await hasPictures(ada);
  await press(bo, 'Delete');
  await agree(both);
  await isRefused(() => press(bo, 'Control+z'));
  await bo.click('Save them now');
  for (const person of both) await hasPictures(person);
  await witness.page.context().close();
});

test('a download says how many images it lacks', async () => {
  const { page } = await program(world, link);
  await page.evaluate(() => {
    provider.doc.getMap('images').set('file', { attachment: '0'.repeat(32), mimeType: 'image/png' });
    const place = { x: 500, y: 300, width: 400, height: 300 };
    provider.doc.getMap('shapes').set('image', { id: 'image', type: 'image', fileId: 'file', ...place });
  });
  await bo.seesShapes(['image']);
  await ada.click('Share');
  await row(ada.page, 'Bo').getByRole('button', { name: 'Remove' }).click();
  await ada.click('Really remove?');
  await row(ada.page, 'Bo').waitFor({ state: 'detached' });
  await ada.click('Close');
  await bo.click('Download my copy');
  await bo.sees(/The download lacks 1 image,/);
  await page.context().close();
});

test('hiding the notes keeps their Undo', async () => {
  await ada.type('Words');
  for (let click = 0; click < 2; click++) await ada.click('Notes');
  await ada.notes.focus();
  await press(ada, ...Array<string>(5).fill('Control+z'));
  assert.equal((await agree(both)).notes, '');
});

test('an image as version 0.4 stored it shows, and its attachment is freed when its shape is erased', async () => {
  const { page } = await program(world, link);
  const attachment = await page.evaluate(async (bytes) => {
    const attachment = await provider.board.addAttachment(new Uint8Array(bytes));
    provider.doc.getMap('images').set('file', { attachment, mimeType: 'image/png' });
    const place = { x: 500, y: 300, width: 400, height: 300 };
    provider.doc.getMap('shapes').set('image', { id: 'image', type: 'image', fileId: 'file', ...place });
    return attachment;
  }, Array.from(PICTURE));
  await hasPictures(ada);
  await ada.page.mouse.click(...AT);
  await press(ada, 'Delete');
  await bo.seesShapes([]);
  await agree(both);
  await ada.page.reload();
  await page.waitForFunction(() => provider.doc.getMap('shapes').size === 0);
  await page.waitForFunction(() => provider.doc.getMap('images').size === 0);
  await assert.rejects(page.evaluate((id) => provider.board.attachment(id), attachment));
  await page.close();
});

test('a duplicate of an image that has not loaded is not saved before it has the picture', async () => {
  bo.line.kbitPerS = 100;
  await ada.pasteImage(AT, PICTURE, 'image/png');
  await bo.seesShapes(['image']);
  await bo.page.mouse.click(...AT);
  await press(bo, 'Control+d');
  await bo.seesShapes(['image', 'image']);
  await bo.type('After');
  await ada.seesNotes('After');
  await ada.seesShapes(['image']);
  await bo.sees('Saving…');
  bo.line.kbitPerS = Infinity;
  await ada.seesShapes(['image', 'image']);
  await agree(both);
});

for (const duplicates of [0, 1])
  test(`an image is erased before it has loaded, and ${duplicates ? 'its duplicate is taken back' : 'just goes'}`, async () => {
    bo.line.kbitPerS = 100;
    await ada.pasteImage(AT, PICTURE, 'image/png');
    await bo.seesShapes(['image']);
    bo.line.cut();
    bo.line.kbitPerS = Infinity;
    if (duplicates) {
      await bo.page.mouse.click(...AT);
      await press(bo, 'Control+d');
      await bo.seesShapes(['image', 'image']);
    }
    const { page } = await program(world, link);
    await page.waitForFunction(() => provider.doc.getMap('images').size === 1);
    await press(ada, 'Delete');
    await ada.seesShapes([]);
    await ada.sees('Saved');
    await ada.page.reload();
    await page.waitForFunction(() => provider.doc.getMap('images').size === 0);
    bo.line.mend();
    await bo.seesShapes([]);
    assert.deepEqual((await agree(both)).shapes, []);
    assert.equal(await bo.page.getByText('deleted before it had loaded').count(), duplicates);
    await page.close();
  });

test('an erased image’s attachment is freed, and a duplicate that was made offline keeps its picture', async () => {
  await ada.pasteImage(AT, PICTURE, 'image/png');
  await hasPictures(bo);
  await agree(both);
  const { page } = await program(world, link);
  await page.waitForFunction(() => provider.doc.getMap('images').size === 1);
  bo.line.cut();
  await bo.page.mouse.click(...AT);
  await press(bo, 'Control+d');
  await bo.sees('On this device only');
  const board = bo.page.url();
  await bo.page.goto('about:blank');
  await press(ada, 'Delete');
  await ada.seesShapes([]);
  await ada.sees('Saved');
  await ada.page.reload();
  await page.waitForFunction(() => provider.doc.getMap('images').size === 0);
  bo.line.mend();
  await bo.page.goto(board);
  for (const person of both) await hasPictures(person);
  await page.close();
});

test('a shape that was deleted before a link was made reaches no guest', async () => {
  await ada.draw('rectangle', [400, 200], [500, 300]);
  await press(ada, 'Delete');
  await ada.seesShapes([]);
  await ada.sees('Saved');
  const { page } = await program(world, await ada.inviteLink('Can edit'));
  const shapes = await page.evaluate(() => provider.doc.getMap('shapes').size);
  await page.close();
  assert.equal(shapes, 0);
});

test('nor does a deleted label while the other editor is offline, even for a moment', async () => {
  await ada.draw('rectangle', [400, 200], [500, 300]);
  await write(ada, [450, 250], 'Secret');
  await agree(both);
  bo.line.cut();
  await ada.page.mouse.click(980, 130);
  await press(ada, 'Control+a', 'Delete');
  await ada.seesShapes([]);
  await ada.sees('Saved');
  const { page } = await program(world, await ada.inviteLink('Can edit'), { keepsDeleted: true });
  const got = await page.evaluate(() => new TextDecoder().decode(lib.Y.encodeStateAsUpdate(provider.doc)));
  await page.close();
  assert.doesNotMatch(got, /Secret|rectangle/);
});

test('nor does a label or someone else’s picture, and Undo then brings all back for the guest too', async () => {
  await bo.pasteImage([750, 550], PICTURE, 'image/png');
  await hasPictures(ada);
  await bo.draw('rectangle', [400, 200], [500, 300]);
  await write(bo, [450, 250], 'Secret');
  await bo.draw('arrow', [505, 250], [800, 250]);
  const board = await agree(both);
  const member = await program(world, link);
  const [attachment = ''] = await member.page.evaluate(() => [...provider.doc.getMap('images').keys()]);
  await ada.page.mouse.click(980, 130);
  await press(ada, 'Control+a', 'Delete');
  await member.page.waitForFunction(() => provider.doc.getMap('images').size === 0);
  await agree(both);

  const { page } = await program(world, await ada.inviteLink('Can edit'));
  const got = await page.evaluate(() => new TextDecoder().decode(lib.Y.encodeStateAsUpdate(provider.doc)));
  assert.doesNotMatch(got, /Secret|rectangle|fileId/);
  await assert.rejects(
    page.evaluate((id) => provider.board.attachment(id), attachment),
    /removed/,
  );
  const cy = await arrive(world, 'Cy', link);
  await ada.click('Undo');
  assert.deepEqual(await agree([ada, bo, cy]), board);
  await eventually(async () => assert.equal(Object.keys((await cy.scene()).files).length, 1));
  await bo.click('Undo');
  await cy.seesShapes(['image', 'rectangle', 'text']);
  for (const guest of [page, member.page, cy.page]) await guest.context().close();
});

test('a picture that is deleted before it has loaded is freed once it has, and Undo brings it back', async () => {
  const { page } = await program(world, link);
  bo.line.kbitPerS = 100;
  await ada.pasteImage(AT, PICTURE, 'image/png');
  await bo.seesShapes(['image']);
  await page.waitForFunction(() => provider.doc.getMap('images').size === 1);
  await bo.page.mouse.click(...AT);
  await press(bo, 'Delete');
  await bo.seesShapes([]);
  bo.line.kbitPerS = Infinity;
  await page.waitForFunction(() => provider.doc.getMap('images').size === 0);
  await press(bo, 'Control+z');
  await ada.page.reload();
  await hasPictures(ada);
  await page.close();
});

test('duplicates of a picture share one attachment', async () => {
  await ada.pasteImage(AT, PICTURE, 'image/png');
  for (let count = 1; count < 4; count++) {
    await bo.seesShapes(Array<string>(count).fill('image'));
    await press(ada, 'Control+d');
  }
  await agree(both);
  const { page } = await program(world, link);
  await page.waitForFunction(() => provider.doc.getMap('images').size === 1);
  await bo.page.reload();
  await hasPictures(bo);
  await page.close();
});
