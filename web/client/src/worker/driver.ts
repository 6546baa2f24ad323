// Feeds the core from the sockets, the disk and the clock, and does what it asks.

import { errorOf, failureOf } from '../errors.js';
import type { Connectivity } from '../types.js';
import type { Core, CoreEvent, Outcome, Turn, Write } from './core.js';
import { rethrowTrap } from './core.js';
import type { Disk } from './disk.js';
import { Links } from './links.js';
import { InOrder } from './turns.js';
import { type Concern, Waits } from './waits.js';

export class Driver {
  private readonly sending = new InOrder();
  private readonly links = new Links((news) => this.act(news));
  private readonly planTurn = behindInput(() => this.takeTurn());
  /** Of the changes that ended in the last turn. */
  private readonly outcomes = new Map<number, Outcome>();
  private readonly waits = new Waits(() => this.requestTurn());
  private isLoading = false;
  private isTurnDue = false;
  isInReach = false;
  connectivityChanges = 0;
  /** When a majority of relays was last in reach, or else when the device started. */
  inReachAtMs = performance.now();
  private alarm: { atMs: number; timer: ReturnType<typeof setTimeout> } | undefined;

  constructor(
    readonly core: Core,
    readonly disk: Disk,
    private readonly onTurn: (events: CoreEvent[]) => void,
    private readonly onLoaded: () => void,
    /** Returns whether the turn may send nothing before its writes are on disk. */
    private readonly beforeTurn: () => boolean,
  ) {}

  /** Calls the core, and has a turn follow. */
  act<T>(call: (core: Core) => T): T {
    this.requestTurn();
    this.core.setClock();
    return call(this.core);
  }

  requestTurn(): void {
    if (!this.isTurnDue) this.planTurn();
    this.isTurnDue = true;
  }

  /** Asks after the next turn, and then after those that concern it, until there is an answer. */
  until<T>(ask: (core: Core) => T | undefined, concern: Concern = {}): Promise<T> {
    this.requestTurn();
    return new Promise((resolve, reject) => {
      const hasEnded = () => {
        try {
          const answer = ask(this.core);
          if (answer === undefined) return false;
          resolve(answer);
        } catch (error) {
          rethrowTrap(error);
          reject(errorOf(failureOf(error)));
        }
        return true;
      };
      this.waits.add({ ...concern, ask: hasEnded });
    });
  }

  /** Resolves once all that the core has been given so far is on disk. */
  async durable(): Promise<void> {
    await this.until(() => true);
    await this.disk.synced();
  }

  /** The same, but it resolves to an error if that has to wait for room. */
  async durableOrFull(): Promise<Error | undefined> {
    await this.until(() => true);
    return this.disk.syncedOrFull();
  }

  async outcome(change: number): Promise<Omit<Outcome, 'refusal'>> {
    // It may have ended under an earlier host. The device keeps only the latest outcomes, so events are heeded too.
    const { refusal, ...done } = await this.until(
      (core) => this.outcomes.get(change) ?? (core.outcome(change) as Outcome | undefined),
      { subject: String(change) },
    );
    if (refusal !== undefined) throw errorOf(refusal);
    return done;
  }

  private takeTurn(): void {
    this.isTurnDue = false;
    this.core.setClock();
    const isHeld = this.beforeTurn();
    const { writes, shreds, outputs, events, deadlineMs } = this.core.endTurn() as Turn;
    this.disk.write(writes, shreds);
    if (isHeld) this.sending.run(this.disk.syncedOrFull(), () => undefined);
    for (const output of outputs) {
      if (output.type !== 'sync') this.sending.run(false, () => this.links.carryOut(output));
      else void this.disk.synced().then(() => this.act((core) => core.handleSynced()));
    }
    this.setAlarm(deadlineMs);
    if (this.isInReach) this.inReachAtMs = performance.now();
    if (events.some(({ type }) => type === 'connectivity')) {
      this.isInReach = (this.core.connectivity() as Connectivity).state === 'online';
      this.connectivityChanges++;
      this.waits.sweep();
    }
    this.onTurn(events);
    this.outcomes.clear();
    for (const event of events) if (event.type === 'outcome') this.outcomes.set(event.change, event);
    this.waits.look(
      () => [...this.core.attended(), ...[...this.outcomes.keys()].map(String)],
      () => this.loadWanted(),
    );
    if (this.core.takeTurnRequest()) this.requestTurn();
  }

  /** Returns whether a load is under way. */
  private loadWanted(): boolean {
    const wanted = this.core.takeWanted();
    if (wanted.length > 0) void this.disk.read(wanted).then((rows) => this.handleLoaded(rows));
    return (this.isLoading ||= wanted.length > 0);
  }

  private handleLoaded(rows: Write[]): void {
    this.isLoading = false;
    this.act((core) => core.handleLoaded(rows));
    this.waits.handleLoaded();
    this.onLoaded();
  }

  /** Only ever brings the timer forward. Deadlines move with every message, and a spare turn costs less. */
  private setAlarm(atMs: number | undefined): void {
    if (atMs === undefined || (this.alarm && this.alarm.atMs <= atMs)) return;
    clearTimeout(this.alarm?.timer);
    const ring = () => {
      this.alarm = undefined;
      this.requestTurn();
    };
    this.alarm = { atMs, timer: setTimeout(ring, Math.max(0, Math.ceil(atMs - performance.now()))) };
  }
}

/** Returns a call that has the work done after the input that has already arrived. Unlike a timer, it adds no delay. */
function behindInput(work: () => void): () => void {
  // Node.js takes up to a thousand messages of one port in a row, so turns by message would starve all else.
  if ('setImmediate' in globalThis) return () => void setImmediate(work);
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = work;
  return () => port2.postMessage(null);
}
