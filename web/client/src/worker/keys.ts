// Ranges of rows' keys. No key begins with 0xff.

import type { KeyRange, Write } from './core.js';

export const EVERY_KEY: KeyRange = [new Uint8Array(), Uint8Array.of(0xff)];

/** The keys that a write changes. */
export function rangeOf([key, , isPrefix]: Write): KeyRange {
  if (!isPrefix) return [key, Uint8Array.of(...key, 0)];
  const last = key.findLastIndex((byte) => byte < 0xff);
  return [key, key.slice(0, last + 1).map((byte, index) => byte + Number(index === last))];
}

export function overlap([start, end]: KeyRange, [otherStart, otherEnd]: KeyRange): boolean {
  return isBefore(start, otherEnd) && isBefore(otherStart, end);
}

export function isBefore(key: Uint8Array, other: Uint8Array): boolean {
  const index = other.findIndex((byte, index) => byte !== key[index]);
  return index >= 0 && (key[index] ?? -1) < (other[index] ?? -1);
}
