// The relays whose disks the fixtures hold, and a browser's database as JSON.

import { execFileSync } from 'node:child_process';
import { readdirSync, rmSync } from 'node:fs';
import { join } from 'node:path';

import type { Page } from 'playwright-core';

import { Cluster, WEB, example } from '../../scripts/cluster.js';

export const ARCHIVES = join(WEB, 'tests/fixtures/stores');

export interface Database {
  version: number;
  /** Keys and values, in Base64. */
  rows: [string, string][];
}

export interface Facts {
  board: string;
  contents: Record<string, string>;
  /** Ids, and the byte that fills each. */
  attachments: [string, number][];
  revoked: string;
  database: Database;
}

/** More than one record holds. */
export const BLOB_BYTES = 70_000;

/** Starts relays that have the same keys in every run. They are new, or else have the archive's disks. */
export function startStoredCluster(relays: string, archive?: string): Promise<Cluster> {
  execFileSync(example('stored_cluster'), [relays], { stdio: 'inherit' });
  if (archive) {
    execFileSync('tar', ['--extract', '--gzip', '--file', archive], { cwd: join(relays, '..') });
    for (const node of readdirSync(join(relays, 'nodes'))) rmSync(join(relays, 'nodes', node, 'first-boot'));
  }
  return Cluster.start(relays);
}

export function readDatabase(page: Page): Promise<Database> {
  return page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const base64 = (bytes: unknown) =>
      btoa(Array.from(new Uint8Array(bytes as ArrayBuffer), (byte) => String.fromCharCode(byte)).join(''));
    const database = await result(indexedDB.open('tessellate'));
    const store = database.transaction('rows').objectStore('rows');
    const [keys, values] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
    database.close();
    const contents = await Promise.all(values.map((value) => new Blob([value as BlobPart]).arrayBuffer()));
    const rows = keys.map((key, index): [string, string] => [base64(key), base64(contents[index])]);
    return { version: database.version, rows };
  });
}

export function writeDatabase(page: Page, database: Database): Promise<void> {
  return page.evaluate(async ({ version, rows }) => {
    const bytes = (base64: string) => Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
    const opening = indexedDB.open('tessellate', version);
    opening.onupgradeneeded = () => {
      const store = opening.result.createObjectStore('rows');
      opening.result.createObjectStore('late', { autoIncrement: true });
      if (version > 1) opening.result.createObjectStore('hosts');
      for (const [key, value] of rows) store.put(bytes(value), bytes(key));
    };
    await new Promise((resolve) => (opening.onsuccess = resolve));
    opening.result.close();
  }, database);
}
