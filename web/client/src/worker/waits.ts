// The calls that wait for the core. An app may have thousands, and a turn then asks only those that it has concerned.

/** So many are simply all asked after each turn. */
const FEW = 32;
/** More are all asked this often while turns go on, since some ends have no subject, such as a tab's leaving. */
const SWEEP_EVERY_MS = 1000;
/** How often a few are asked that depend on the time. */
const TICK_EVERY_MS = 250;

export interface Concern {
  /** A board's or a blob's id, or a change's. Without one, the wait is asked after every turn. */
  subject?: string | undefined;
  /** It ends no sooner than the earlier such waits of its subject. */
  isInOrder?: boolean;
  isTimed?: boolean;
}

interface Wait extends Concern {
  /** Returns whether it has ended. */
  ask(): boolean;
}

export class Waits {
  private readonly all = new Set<Wait>();
  private readonly bySubject = new Map<string | undefined, { inOrder: Set<Wait>; others: Set<Wait> }>();
  private due = new Set<Wait>();
  /** Those that were asked while the store was loading. The rows stay for only one turn. */
  private awaitingRows = new Set<Wait>();
  private timed = 0;
  private isSweepDue = false;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly requestTurn: () => void) {}

  add(wait: Wait): void {
    const group = this.bySubject.get(wait.subject) ?? { inOrder: new Set(), others: new Set() };
    this.bySubject.set(wait.subject, group);
    for (const set of [this.all, this.due, wait.isInOrder ? group.inOrder : group.others]) set.add(wait);
    if (wait.isTimed) this.timed++;
  }

  /** The next look asks all. */
  sweep(): void {
    this.isSweepDue = true;
  }

  handleLoaded(): void {
    for (const wait of this.awaitingRows) this.due.add(wait);
    this.awaitingRows = new Set();
  }

  /** Call it after each turn. `isLoading` is called once all have been asked. */
  look(subjects: () => string[], isLoading: () => boolean): void {
    const isFew = this.all.size <= FEW;
    const asksAll = isFew || this.isSweepDue;
    const concerned = asksAll ? [...this.bySubject.keys()] : [undefined, ...subjects()];
    // One that another adds is for the next turn, which writes what that one has done.
    const [asked, queues] = [isFew ? new Set(this.all) : this.due, [] as Set<Wait>[]];
    [this.due, this.isSweepDue] = [new Set(), false];
    for (const subject of isFew ? [] : concerned) {
      const { others = [], inOrder } = this.bySubject.get(subject) ?? {};
      for (const wait of others) asked.add(wait);
      if (inOrder) queues.push(inOrder);
    }
    for (const queue of queues) {
      const [first] = queue;
      if (first && this.hasEnded(first)) for (const wait of queue) if (!this.due.has(wait)) asked.add(wait);
    }
    for (const wait of asked) this.hasEnded(wait);
    if (isLoading()) for (const wait of asked) if (this.all.has(wait)) this.awaitingRows.add(wait);
    if (!asksAll || this.timed > 0) this.planSweep();
  }

  private hasEnded(wait: Wait): boolean {
    if (!this.all.has(wait)) return true;
    if (!wait.ask()) return false;
    const group = this.bySubject.get(wait.subject);
    for (const set of [this.all, group?.inOrder, group?.others]) set?.delete(wait);
    if (!group?.inOrder.size && !group?.others.size) this.bySubject.delete(wait.subject);
    if (wait.isTimed) this.timed--;
    return true;
  }

  private planSweep(): void {
    const ring = () => {
      this.timer = undefined;
      this.sweep();
      this.requestTurn();
    };
    this.timer ??= setTimeout(ring, this.all.size > FEW ? SWEEP_EVERY_MS : TICK_EVERY_MS);
  }
}
