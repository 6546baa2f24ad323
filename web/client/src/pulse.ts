// How waiting tabs tell a frozen host from a busy one. Both its page and its worker answer, since either may
// be busy for seconds, and only a frozen tab has both silent.

import { names } from './protocol.js';

const PROBE_EVERY_MS = 1000;
/** Probes are counted in place of time, so a tab that was frozen itself does not blame the host. */
const MAX_UNANSWERED = 3;

type Beat = 'probe' | 'alive' | 'deposed';

/** `onDeposed` is called when another tab gives up on this one. A frozen tab hears of that in no other way. */
export function answerProbes(device: string, until?: AbortSignal, onDeposed?: () => void): void {
  if (until?.aborted) return;
  const channel = new BroadcastChannel(names.pulse(device));
  const answer = () => channel.postMessage('alive' satisfies Beat);
  // Chromium still delivers broadcasts to a frozen tab, but runs none of its timers.
  channel.onmessage = ({ data }: MessageEvent<Beat>) => {
    if (data === 'probe') setTimeout(() => until?.aborted || answer());
    if (data === 'deposed') onDeposed?.();
  };
  until?.addEventListener('abort', () => channel.close());
  // Other tabs may be about to give up on the last host too.
  answer();
}

export function watchHost(device: string, until: AbortSignal, onFrozen: () => void): void {
  const channel = new BroadcastChannel(names.pulse(device));
  let unanswered = 0;
  channel.onmessage = ({ data }: MessageEvent<Beat>) => {
    if (data === 'alive') unanswered = 0;
  };
  const timer = setInterval(() => {
    if (unanswered++ < MAX_UNANSWERED) return channel.postMessage('probe' satisfies Beat);
    channel.postMessage('deposed' satisfies Beat);
    onFrozen();
  }, PROBE_EVERY_MS);
  until.addEventListener('abort', () => {
    clearInterval(timer);
    channel.close();
  });
}
