export const RUNS = 5;

export function report(what: string, samplesMs: number[]): void {
  const sorted = samplesMs.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.round(share * (sorted.length - 1))]?.toFixed(2);
  const tail = sorted.length > 100 ? `, p99 ${at(0.99)}` : '';
  console.log(`${what}: median ${at(0.5)} ms${tail}, range ${at(0)} to ${at(1)}, ${sorted.length} samples`);
}
