// A Node.js process that runs what a test sends it, as a page does. Each tab has variables of its own.

import { makeHarness } from './harness.js';

export interface Order {
  id: number;
  tab: number;
  site: string;
  source: string;
  argument: unknown;
}

const tabs = new Map<number, object>();

async function run({ tab, site, source, argument }: Order): Promise<unknown> {
  if (!tabs.has(tab)) {
    const variables = { __name: (value: unknown) => value } as unknown as typeof globalThis;
    tabs.set(tab, Object.assign(variables, { lib: makeHarness(variables, site) }));
  }
  // eslint-disable-next-line @typescript-eslint/no-implied-eval
  const call = new Function('variables', 'argument', `with (variables) return (${source})(argument)`);
  return await (call as (...args: unknown[]) => unknown)(tabs.get(tab), argument);
}

process.on('disconnect', () => process.exit());
process.on('message', (order: Order) => {
  run(order).then(
    (result) => process.send?.({ id: order.id, result }),
    (error: unknown) => process.send?.({ id: order.id, error: String(error) }),
  );
});
