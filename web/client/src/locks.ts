/** Waits for a Web Lock, and returns the call that releases it. */
export function takeLock(name: string, options: LockOptions, onStolen?: () => void): Promise<() => void> {
  return new Promise((resolve, reject) => {
    let onError: ((error: unknown) => void) | undefined = reject;
    const hold = () => {
      onError = onStolen;
      return new Promise<void>((release) => resolve(release));
    };
    navigator.locks.request(name, options, hold).catch((error: unknown) => onError?.(error));
  });
}
