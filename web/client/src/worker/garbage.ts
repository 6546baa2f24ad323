/** It is never touched, so it takes addresses and no memory. */
const BALLAST_BYTES = 128 << 20;
const MAX_TRIES = 100;

/**
 * Chromium keeps the file of a deleted value for as long as an object that was read from it has not been collected.
 * No call asks for a collection, but large buffers lead to one.
 */
export async function collectGarbage(): Promise<void> {
  const state = {
    isCollected: false,
    registry: new FinalizationRegistry((): void => void (state.isCollected = true)),
  };
  state.registry.register({}, undefined);
  for (let tries = 0; tries < MAX_TRIES && !state.isCollected; tries++) {
    // A bundler would drop a buffer that goes nowhere.
    await new Promise((resolve) => setTimeout(resolve, 10, new ArrayBuffer(BALLAST_BYTES)));
  }
}
