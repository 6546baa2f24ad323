// Runs short programs that use the package, each in a Node.js process of its own.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after } from 'node:test';

/** `root` is from `buildHarness`. */
export function scriptsIn(root: string, federation: string) {
  const PRELUDE = `
  import * as Y from 'yjs';
  import { Tessellate, TessellateProvider } from 'tessellate-sync';
  const federation = ${JSON.stringify(federation)};
  const open = (name) => Tessellate.open({ federation, name });
  const codeOf = (opening) => opening.then((client) => client.close().then(() => 'opened'), (error) => error.code === 'store-failed' ? error.message : error.code ?? error.message);
  const event = (emitter, name) => new Promise((resolve) => emitter.once(name, resolve));
`;
  let scripts = 0;

  /** `limits` are arguments of the shell's `ulimit`. */
  function start(code: string, limits = '-c 0') {
    const file = join(root, `script-${scripts++}.js`);
    writeFileSync(file, PRELUDE + code);
    const child = spawn('sh', ['-c', `ulimit ${limits}; exec "$@"`, 'sh', process.execPath, file], {
      cwd: root,
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    after(() => child.kill('SIGKILL'));
    return {
      child,
      exited: once(child, 'close'),
      lines: createInterface(child.stdout)[Symbol.asyncIterator](),
    };
  }

  /** The lines of a script, which has to exit by itself. */
  async function output(code: string, limits?: string): Promise<string[]> {
    const [{ exited, lines }, printed] = [start(code, limits), [] as string[]];
    for await (const text of lines) printed.push(text);
    assert.deepEqual(await exited, [0, null]);
    return printed;
  }

  return { start, output };
}
