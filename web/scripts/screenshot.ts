// Draws the picture in the README: npx tsx scripts/screenshot.ts

import { join } from 'node:path';

import { Person } from '../tests/support/person.js';
import { World } from '../tests/support/world.js';
import { WEB } from './cluster.js';

const BOXES = [
  { at: [130, 200], colour: '#a5d8ff', text: 'Sketch the\nonboarding' },
  { at: [430, 200], colour: '#ffec99', text: 'Try it with\nfive teams' },
  { at: [730, 200], colour: '#b2f2bb', text: 'Launch' },
  { at: [430, 470], colour: '#ffc9c9', text: 'Does it work\non a train?' },
] as const;

const world = await World.start();
try {
  const ada = await Person.arrive(world, 'Ada');
  await ada.createBoard('Spring launch');
  const link = await ada.inviteLink('Can edit');
  const [bo, chidi] = [await Person.arrive(world, 'Bo', link), await Person.arrive(world, 'Chidi', link)];

  const { mouse, keyboard } = bo.page;
  for (const { at, colour, text } of BOXES.toReversed()) {
    await bo.draw('rectangle', [260, at[1]], [450, at[1] + 110]);
    await bo.page.getByTestId(`color-top-pick-${colour}`).click();
    await keyboard.press('Enter');
    await keyboard.type(text);
    await keyboard.press('Escape');
    await mouse.move(280, at[1] + 15);
    await mouse.down();
    await mouse.move(at[0] + 20, at[1] + 15, { steps: 3 });
    await mouse.up();
    await mouse.click(900, 700);
  }
  await bo.draw('arrow', [328, 255], [422, 255]);
  await bo.draw('arrow', [628, 255], [722, 255]);
  await bo.draw('arrow', [525, 318], [525, 462]);
  await mouse.move(660, 540);

  await chidi.type(
    '# Monday\nThree things before we launch:\n- Shorter welcome screen\nInvite links that expire\nTest with one relay down',
  );
  await chidi.page.mouse.move(850, 340);
  await ada.page.getByText('one relay down').waitFor();
  await ada.page.waitForTimeout(1000);
  await ada.page.screenshot({ path: join(WEB, '../docs/app.png') });
} finally {
  await world.stop();
}
