// Moves a folder of Yjs documents into Tessellate, one board for each file. Run it again after a stop.
//
//     node move-in.js FEDERATION_FILE DOCUMENTS_FOLDER STATE_FOLDER

import { Buffer } from 'node:buffer';
import { appendFileSync, existsSync, readFileSync, readdirSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import process from 'node:process';

import { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

const AT_ONCE = 16;

const [federationFile, documents, state] = process.argv.slice(2);
if (!state) throw new Error('usage: node move-in.js FEDERATION_FILE DOCUMENTS_FOLDER STATE_FOLDER');
const federation = readFileSync(federationFile, 'utf8');

// The checker is another user with another store, so all that it reads has come through the relays.
const owner = await Tessellate.open({ federation, name: join(state, 'owner') });
const checker = await Tessellate.open({ federation, name: join(state, 'checker') });
for (const client of [owner, checker]) client.on('delayed', (reason) => console.error(`waiting: ${reason}`));
if (owner.recoveryKey) {
  writeFileSync(join(state, 'recovery-key'), owner.recoveryKey, { mode: 0o600, flush: true });
  await owner.confirmRecoveryKeyKept();
}
await checker.published();

// A file's last line says how far it got. A line that a stop has cut short is skipped.
const ledger = join(state, 'boards.jsonl');
const lines = existsSync(ledger) ? readFileSync(ledger, 'utf8').split('\n') : [];
const entries = lines.filter((line) => line.endsWith('}')).map((line) => JSON.parse(line));
const progress = new Map(entries.map((entry) => [entry.file, entry]));
const record = (entry) => appendFileSync(ledger, `\n${JSON.stringify(entry)}`, { flush: true });

function load(update) {
  // Yjs would read version 2 encoding as an empty document.
  if (update[0] === 0 && update.length > 2)
    throw new Error('this is not a whole document in version 1 encoding');
  const doc = new Y.Doc();
  Y.applyUpdate(doc, update);
  if (doc.store.pendingStructs || doc.store.pendingDs) throw new Error('some of its edits are missing');
  return doc;
}

/** Gives `work` a provider for the board, and fails if the device turns something down. */
async function withProvider(client, board, doc, work) {
  const provider = new TessellateProvider(client, board, doc);
  const failed = new Promise((_, reject) => provider.on('error', reject));
  try {
    await Promise.race([work(provider), failed]);
  } finally {
    provider.destroy();
  }
}

/** Every step may be repeated, since a board takes only what it lacks. */
async function move(file) {
  const original = load(readFileSync(join(documents, file)));
  const expected = Y.encodeStateAsUpdate(original);
  const board = progress.get(file)?.board ?? (await owner.createBoard(file));
  record({ file, board, checked: false });
  await withProvider(owner, board, original, (provider) => provider.whenSaved());

  const [leftOut] = await owner.board(board).add([checker.user], 'viewer');
  if (leftOut) throw new Error(leftOut.reason);
  const copy = new Y.Doc();
  await withProvider(
    checker,
    board,
    copy,
    (provider) => new Promise((done) => provider.once('synced', done)),
  );
  if (Buffer.compare(Y.encodeStateAsUpdate(copy), expected)) throw new Error('what was read back differs');
  await owner.board(board).remove(checker.user);

  // Add the document's own members here: await owner.board(board).add(users, 'editor').
  record({ file, board, checked: true });
  console.log(`${file}\t${board}`);
}

const files = readdirSync(documents).filter((file) => !progress.get(file)?.checked);
async function work() {
  for (let file; (file = files.shift());) {
    await move(file).catch((error) => {
      console.error(`${file}: ${error.message}`);
      process.exitCode = 1;
    });
  }
}
await Promise.all(Array.from({ length: AT_ONCE }, work));
await Promise.all([owner.close(), checker.close()]);
