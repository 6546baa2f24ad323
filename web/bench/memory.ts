// How much memory some work adds to the browser's and Node.js's processes.

import { readFileSync, readdirSync, writeFileSync } from 'node:fs';

export async function timed(what: string, work: () => Promise<void>): Promise<void> {
  const [began, before] = [performance.now(), markMemory()];
  await work();
  console.log(
    `  ${what}: ${Math.round(performance.now() - began)} ms, and at most ${growth(before)} MB more`,
  );
}

/** Of each process that this one has started, directly or not. It needs Linux. */
function memoryMb(field: 'VmRSS' | 'VmHWM'): Map<string, number> {
  const read = (path: string) => {
    try {
      return readFileSync(`/proc/${path}`, 'utf8');
    } catch {
      return '';
    }
  };
  const statuses = readdirSync('/proc').map((id) => [id, read(`${id}/status`)] as const);
  const sizes = new Map([[String(process.pid), 0]]);
  for (const id of sizes.keys())
    for (const [child, status] of statuses.filter(([, status]) => status.includes(`\nPPid:\t${id}\n`)))
      if (!status.startsWith('Name:\ttessellate'))
        sizes.set(child, Number(new RegExp(`${field}:\\s*(\\d+)`).exec(status)?.[1] ?? 0) / 1000);
  return sizes;
}

/** Makes each process's peak start again from what it has now. */
export function markMemory(): Map<string, number> {
  const sizes = memoryMb('VmRSS');
  for (const [id, size] of sizes) if (size > 0) writeFileSync(`/proc/${id}/clear_refs`, '5');
  return sizes;
}

export function growth(before: Map<string, number>): number {
  return Math.round(
    [...memoryMb('VmHWM')].reduce((sum, [id, peak]) => sum + Math.max(0, peak - (before.get(id) ?? peak)), 0),
  );
}
