/** Runs pieces of work one at a time, in the order in which they come. */
export class Turns {
  private last: Promise<unknown> = Promise.resolve();

  take<T>(work: () => Promise<T>): Promise<T> {
    const result = this.last.then(work);
    const forget = () => undefined;
    this.last = result.then(forget, forget);
    return result;
  }
}

/** Does each piece of work once its wait has ended and all earlier ones are done, and so at once if nothing waits. */
export class InOrder {
  private last: Promise<unknown> = Promise.resolve();
  private waiting = 0;

  run(wait: Promise<unknown> | false, work: () => void): void {
    if (!wait && this.waiting === 0) return work();
    this.waiting++;
    this.last = Promise.all([this.last, wait]).then(() => {
      this.waiting--;
      work();
    });
  }
}
