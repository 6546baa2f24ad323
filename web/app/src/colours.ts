// Colours come from a user's or board's id, so that nobody can choose what goes into a style.

/** Each with its hue in tens of degrees. */
const PALETTE = [
  ['#5b54d6', 24],
  ['#1f8a87', 18],
  ['#c2700a', 3],
  ['#d23f62', 35],
  ['#2b7bd4', 21],
  ['#8e44ad', 28],
  ['#3d8b37', 12],
  ['#b8359a', 31],
  ['#7d8a12', 7],
  ['#c2452d', 1],
] as const;

export function colourOf(id: string): string {
  return entryOf(id)[0];
}

/** Excalidraw takes a cursor's hue from the hash of its id, and one character hashes to its own code. */
export function cursorIdOf(id: string): string {
  return String.fromCharCode(entryOf(id)[1]);
}

function entryOf(id: string) {
  return PALETTE[parseInt(id.slice(0, 4), 16) % PALETTE.length] ?? PALETTE[0];
}
