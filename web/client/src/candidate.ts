// A tab's offer to run the device. It waits for the host's lock, and keeps a worker while it holds that.

import { type Failure, failureOf } from './errors.js';
import { type DeviceWorker, platform, whenAborted } from './platform/index.js';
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
  private tenure = new AbortController();
  private isWithdrawn = false;
  private ended: Promise<void>;
  private retry: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly device: string,
    private readonly listener: Listener,
  ) {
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
      release = await platform.lockAsHost(this.device, tenure);
      tenure.signal.throwIfAborted();
      const worker = platform.startWorker(this.listener.start(), (message) =>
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
