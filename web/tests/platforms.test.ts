// The browser's build must rule on keys, signatures and encodings as relays do.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

const built = new URL('../target/wasm32-unknown-unknown/release/tessellate_checks.wasm', import.meta.url);
const compiled = new WebAssembly.Module(readFileSync(built));

function instantiate(): WebAssembly.Exports {
  const imports: WebAssembly.Imports = {};
  for (const { module, name } of WebAssembly.Module.imports(compiled)) {
    // mls-rs reads the clock even where it has been given a time.
    (imports[module] ??= {})[name] = name.includes('date_now')
      ? Date.now
      : () => assert.fail(`the checks called ${name}`);
  }
  return new WebAssembly.Instance(compiled, imports).exports;
}

for (const check of [
  'published_signatures',
  'zip_215_signatures',
  'encryption_keys',
  'padded_lengths',
  'earlier_epochs',
]) {
  test(`WebAssembly agrees with relays on ${check.replaceAll('_', ' ')}`, () => {
    assert.doesNotThrow(instantiate()[check] as () => void);
  });
}
