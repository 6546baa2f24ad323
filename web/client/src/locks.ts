const TRY_EVERY_MS = 20;

/** Waits for a Web Lock, and returns the call that releases it. */
export function takeLock(name: string, options: LockOptions, onStolen?: () => void): Promise<() => void> {
  return new Promise((resolve, reject) => {
    let onError: ((error: unknown) => void) | undefined = reject;
    const hold = (lock: Lock | null) => {
      if (!lock) throw new DOMException(`${name} is held`, 'TimeoutError');
      onError = onStolen;
      return new Promise<void>((release) => resolve(release));
    };
    navigator.locks.request(name, options, hold).catch((error: unknown) => onError?.(error));
  });
}

/**
 * Takes a lock that others share, without queueing. If a request leaves the queue, Chromium lets the shared ones behind
 * it wait until the present holders have gone.
 */
export async function takeLockOnceFree(name: string, withinMs: number): Promise<() => void> {
  for (let waitedMs = 0; waitedMs < withinMs; waitedMs += TRY_EVERY_MS) {
    const release = await takeLock(name, { ifAvailable: true }).catch(() => undefined);
    if (release) return release;
    await new Promise((resolve) => setTimeout(resolve, TRY_EVERY_MS));
  }
  return takeLock(name, { ifAvailable: true });
}
