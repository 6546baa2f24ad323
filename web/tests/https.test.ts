// The app as it is deployed: its site and the relays are behind proxies that end TLS.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, connect } from 'node:net';
import { join } from 'node:path';
import { pipeline } from 'node:stream';
import { after, test } from 'node:test';
import { createServer } from 'node:tls';

import { WEB } from '../scripts/cluster.js';
import { serveSite } from '../scripts/site.js';
import { Line } from './support/line.js';
import { Person } from './support/person.js';
import { World, run } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const NEW_CERTIFICATE = 'req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -keyout -';
const { stdout: pem } = await run('openssl', NEW_CERTIFICATE.split(' '));

/** Returns the text with every loopback URL replaced by that of a proxy. */
async function behindTls(text: string): Promise<string> {
  for (const [url, scheme = '', port] of text.matchAll(/(ws|http):\/\/127\.0\.0\.1:(\d+)\//g)) {
    const proxy = createServer({ key: pem, cert: pem }, (near) =>
      pipeline(near, connect(Number(port), '127.0.0.1'), near, () => undefined),
    );
    await once(proxy.listen(0, '127.0.0.1').unref(), 'listening');
    text = text.replace(url, `${scheme}s://127.0.0.1:${(proxy.address() as AddressInfo).port}/`);
  }
  return text;
}

test('two people share a board over HTTPS and wss://', async (context) => {
  const federation = await behindTls(world.cluster.federation);
  assert.doesNotMatch(federation, /ws:\/\//);
  const site = await serveSite(join(WEB, 'app'), federation);
  context.after(() => site.close());
  const url = await behindTls(site.url);
  const enter = async (name: string, link = '') => {
    const context = await world.profile(false, { ignoreHTTPSErrors: true });
    return Person.enter({ context, url, line: new Line() }, name, link);
  };
  const ada = await enter('Ada');
  await ada.createBoard('Plan');
  await ada.type('Ship');
  const link = await ada.inviteLink('Can edit');
  assert.match(link, /^https:/);
  const bo = await enter('Bo', link);
  await bo.seesNotes('Ship');
  await bo.draw('ellipse', [400, 200], [550, 300]);
  await ada.seesShapes(['ellipse']);
  await bo.sees('Saved');
});
