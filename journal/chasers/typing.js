// The SDK's `typing` example for a browser. Bundle it as docs/web.md says, and load it from the folder that
// lossy_line.py serves.
import * as Y from 'yjs';
import { Tessellate, TessellateProvider } from 'tessellate-sync';

const [PAIRS, KEYSTROKES] = [6, 800];
const federation = await (await fetch('/relays/federation.toml')).text();
const open = (name) => Tessellate.open({ federation, name, workerUrl: '/worker.js', wasmUrl: '/core.wasm' });

async function pair(number) {
  const [writer, reader] = [await open(`writer${number}`), await open(`reader${number}`)];
  const [board, typed, shown] = [await writer.createBoard('Typing'), new Y.Doc(), new Y.Doc()];
  const provider = new TessellateProvider(writer, board, typed);
  const copy = new TessellateProvider(reader, await reader.join(await provider.board.createInvite('editor')), shown);
  while (!copy.synced) await sleep(100);
  return [typed.getText('note'), shown.getText('note')];
}

const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
const waits = [];
async function type([typed, shown]) {
  const times = [];
  let seen = 0;
  shown.observe(() => {
    while (seen < shown.length) waits.push(performance.now() - times[seen++]);
  });
  while (times.length < KEYSTROKES) {
    await sleep(120 + 210 * Math.random());
    times.push(performance.now());
    typed.insert(typed.length, 'x');
  }
  while (seen < KEYSTROKES) await sleep(100);
}

await (await fetch('/core.wasm')).arrayBuffer();
await Promise.all((await Promise.all(Array.from({ length: PAIRS }, (_, number) => pair(number)))).map(type));
waits.sort((one, other) => one - other);
const figures = [50, 98, 99, 99.5, 99.9].map((p) => `p${p} ${Math.round(waits[Math.floor((waits.length * p) / 100)])}`);
document.title = `${waits.length} keystrokes, ms until seen: ${figures.join(' ')}`;
