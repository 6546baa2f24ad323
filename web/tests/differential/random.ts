import * as prng from 'lib0/prng';

/** Choices that a seed decides. */
export class Random {
  private readonly source: prng.PRNG;

  constructor(seed: number) {
    this.source = prng.create(seed);
  }

  below(limit: number): number {
    return Math.floor(prng.real53(this.source) * limit);
  }

  chance(share: number): boolean {
    return prng.real53(this.source) < share;
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)] as T;
  }

  /** A seed for someone else's choices. */
  seed(): number {
    return this.below(2 ** 31);
  }

  several<T>(most: number, make: () => T): T[] {
    return Array.from({ length: this.below(most + 1) }, make);
  }
}
