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
