// A tab's offer to run the device. It has a worker ready while it waits for the host's lock, and runs it while it holds that.

import { type Failure, failureOf } from './errors.js';
import { type DeviceWorker, type Launcher, platform, whenAborted } from './platform/index.js';
import type { FromHost, Start } from './protocol.js';

const RESTART_AFTER_MS = 1000;

export interface Listener {
  start(): Start;
  receive(message: FromHost): void;
  /** The worker has ended by itself. Without a failure, another host had taken over. */
  handleEnd(failure: Failure | undefined): void;
}

export class Candidate {
  worker: DeviceWorker | undefined;
  /** Resolves once the tab could take over without the network. */
  readonly prepared: Promise<void>;
  private tenure = new AbortController();
  private isWithdrawn = false;
  private ended: Promise<void>;
  private retry: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly device: string,
    private readonly launcher: Launcher,
    private readonly listener: Listener,
  ) {
    this.prepared = this.launcher.prepare();
    this.ended = this.stand();
  }

  /** Gives up the lock, or its place in the queue, and queues again. */
  stepBack(): void {
    this.tenure.abort();
  }

  /** Resolves once the store is free. */
  withdraw(): Promise<void> {
    this.isWithdrawn = true;
    clearTimeout(this.retry);
    this.tenure.abort();
    this.launcher.close();
    return this.ended;
  }

  private async stand(): Promise<void> {
    const tenure = (this.tenure = new AbortController());
    let pauseMs = 0;
    const end = (failure: Failure | undefined) => {
      if (tenure.signal.aborted) return;
      tenure.abort();
      if (failure) pauseMs = RESTART_AFTER_MS;
      this.listener.handleEnd(failure);
    };
    let release: (() => void) | undefined;
    try {
      // If this fails, starting the worker tries again, and says why.
      await Promise.race([this.launcher.loadWorker().catch(() => undefined), whenAborted(tenure.signal)]);
      tenure.signal.throwIfAborted();
      release = await platform.lockAsHost(this.device, tenure, this.launcher);
      tenure.signal.throwIfAborted();
      const worker = this.launcher.start(this.listener.start(), (message) =>
        message.type === 'ended' ? end(message.failure) : this.listener.receive(message),
      );
      this.worker = worker;
      await whenAborted(tenure.signal);
      this.worker = undefined;
      await worker.stop();
    } catch (error) {
      end(failureOf(error));
    }
    release?.();
    if (!this.isWithdrawn) this.retry = setTimeout(() => void (this.ended = this.stand()), pauseMs);
  }
}
