import { readFileSync, readdirSync } from 'node:fs';
import { join } from 'node:path';
import { brotliCompressSync, gzipSync } from 'node:zlib';

/** All that the harness page downloads: the package, its worker and core, and Yjs in both page and worker. */
export function measureSize(_world: unknown, root: string): void {
  const folder = join(root, 'dist/assets');
  const total = { raw: 0, gzip: 0, brotli: 0 };
  for (const name of readdirSync(folder)) {
    const bytes = readFileSync(join(folder, name));
    const sizes = {
      raw: bytes.length,
      gzip: gzipSync(bytes, { level: 9 }).length,
      brotli: brotliCompressSync(bytes).length,
    };
    console.log(name, sizes);
    for (const kind of ['raw', 'gzip', 'brotli'] as const) total[kind] += sizes[kind];
  }
  console.log('bytes in all', total);
}
