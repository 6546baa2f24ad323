// Fractional indexes: strings with room for another between any two. They order shapes, and the bends of a line.

import { generateKeyBetween, generateNKeysBetween } from 'fractional-indexing';

export const firstIndexes = (count: number): string[] => generateNKeysBetween(null, null, count);

/** At random, so that two people who each add a bend to one segment get two. */
export function indexBetween(low: string | null = null, high: string | null = null): string {
  for (let halving = 0; halving < 20; halving++) {
    const middle = generateKeyBetween(low, high);
    if (Math.random() < 0.5) low = middle;
    else high = middle;
  }
  return generateKeyBetween(low, high);
}

/** The library throws unless the first letter gives the length of a whole part, and no fraction ends in 0. */
export function isIndex(index: unknown): boolean {
  if (typeof index !== 'string' || !/^[B-Za-z][0-9A-Za-z]+$/.test(index)) return false;
  const code = index.charCodeAt(0);
  const whole = 2 + Math.max(code - 'a'.charCodeAt(0), 'Z'.charCodeAt(0) - code);
  return index.length === whole || (index.length > whole && !index.endsWith('0'));
}
