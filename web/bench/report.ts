export const RUNS = 5;

export function report(what: string, samplesMs: number[]): void {
  const sorted = samplesMs.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.round(share * (sorted.length - 1))]?.toFixed(2);
  const spread =
    sorted.length > RUNS ? `p99 ${at(0.99)}` : `in order ${samplesMs.map(Math.round).join(', ')}`;
  console.log(`${what}: median ${at(0.5)} ms, ${spread}`);
}

export function median(samples: number[]): number {
  return samples.toSorted((a, b) => a - b)[Math.floor(samples.length / 2)] ?? NaN;
}
