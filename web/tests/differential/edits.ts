// Random edits of a document, with every shared type and every kind of value that Yjs can write.

import * as Y from 'yjs';

import type { Random } from './random.js';

type Container = Y.Map<unknown> | Y.Array<unknown> | Y.Text | Y.XmlFragment;

export const KEYS = ['a', 'b', 'c', 'ключ', '😀', ''];
export const WORDS = ['word ', 'é', '漢字', '😀😀', 'a\u0000b', '\r\n', '\ufeff', '"\\', 'x'.repeat(150)];
const NUMBERS = [
  0,
  -1,
  0.1,
  1.5,
  2 ** 31,
  -(2 ** 31),
  2 ** 53,
  2 ** 63,
  1e19,
  1e21,
  5e-324,
  1.7976931348623157e308,
];
const HALF_A_PAIR = '😀'.slice(0, 1);

export const rootsOf = (doc: Y.Doc) => ({
  map: doc.getMap<unknown>('map'),
  array: doc.getArray<unknown>('array'),
  text: doc.getText('text'),
  xml: doc.getXmlFragment('xml'),
});

export const nest = (depth: number): unknown => (depth ? [nest(depth - 1)] : 'core');

export function editAtRandom(doc: Y.Doc, random: Random): void {
  const containers = Object.values(rootsOf(doc)).flatMap(withDescendants);
  // Texts are where concurrent edits meet, so half of all edits go to a few of them.
  const texts = containers.filter((container) => container instanceof Y.Text).slice(-2);
  const container = random.pick(random.chance(0.5) ? texts : containers);
  if (container instanceof Y.Text) editText(container, random);
  else if (container instanceof Y.XmlFragment) editXml(container, random);
  else if (container instanceof Y.Array) editArray(container, random);
  else if (random.chance(0.2)) container.delete(random.pick(KEYS));
  else container.set(random.pick(KEYS), random.chance(0.1) ? undefined : entry(random));
}

function withDescendants(value: unknown): Container[] {
  if (value instanceof Y.Map) return [value, ...[...value.values()].flatMap(withDescendants)];
  if (value instanceof Y.Array || value instanceof Y.XmlFragment) {
    return [value, ...value.toArray().flatMap(withDescendants)];
  }
  if (value instanceof Y.Text) return [value, ...unitsOf(value).flatMap(withDescendants)];
  return [];
}

/** One for each index of the text: a UTF-16 unit, or an embed. */
function unitsOf(text: Y.Text): unknown[] {
  const delta = text.toDelta() as { insert: unknown }[];
  return delta.flatMap(({ insert }) => (typeof insert === 'string' ? insert.split('') : [insert]));
}

function editText(text: Y.Text, random: Random): void {
  const units = unitsOf(text);
  // A format that changes nothing would split a pair in this document alone, with any provider.
  const between = (index: number) =>
    typeof units[index] === 'string' && /[\udc00-\udfff]/.test(units[index]) ? index - 1 : index;
  const start = random.below(units.length + 1);
  const end = Math.min(units.length, start + 1 + random.below(8));
  const format = () => ({ [random.pick(['bold', 'bold', 'title'])]: attribute(random) });
  random.pick([
    () => text.insert(start, random.pick(WORDS)),
    () => text.insert(start, random.pick(WORDS), format()),
    () => text.insertEmbed(start, random.chance(0.5) ? { embed: json(random, 2) } : new Y.Map()),
    () => text.delete(start, end - start),
    () => text.format(between(start), between(end) - between(start), format()),
    () => text.format(between(start), between(end) - between(start), { bold: random.pick([true, null]) }),
    () => text.format(0, units.length, { bold: random.pick([true, null]) }),
    () => text.setAttribute(random.pick(KEYS), any(random, 1)),
  ])();
}

function editXml(parent: Y.XmlFragment, random: Random): void {
  const index = random.below(parent.length + 1);
  if (parent instanceof Y.XmlElement && random.chance(0.3)) {
    parent.setAttribute(random.pick(KEYS), random.pick(WORDS));
  } else if (index < parent.length && random.chance(0.2)) {
    parent.delete(index);
  } else {
    parent.insert(index, [xmlNode(random) as Y.XmlText]);
  }
}

function editArray(array: Y.Array<unknown>, random: Random): void {
  const index = random.below(array.length + 1);
  if (index < array.length && random.chance(0.3)) {
    array.delete(index, 1 + random.below(Math.min(3, array.length - index)));
  } else {
    array.insert(index, [entry(random), ...random.several(3, () => entry(random))]);
  }
}

function xmlNode(random: Random): unknown {
  return random.pick<() => unknown>([
    () => new Y.XmlText('some rich text'),
    () => new Y.XmlText('some more rich text'),
    () => new Y.XmlElement(random.pick(['p', 'ü'])),
    () => new Y.XmlHook('hook'),
  ])();
}

/** What a map or an array can hold. */
function entry(random: Random): unknown {
  return random.pick<() => unknown>([
    () => ({ value: any(random, 3) }),
    () => [any(random, 3)],
    () => random.pick([...NUMBERS, NaN, -0, Infinity, true, false, null]),
    () => random.pick(WORDS),
    () => bytes(random),
    () => new Y.Map([['first', json(random, 0, WORDS)]]),
    () => Y.Array.from([1, 'two']),
    () => new Y.Text('nested text'),
    () => new Y.XmlFragment(),
    () => xmlNode(random),
    () => new Y.Doc({ guid: `sub-${random.seed()}`, meta: { kind: random.pick(WORDS) } }),
  ])();
}

/** Formats and embeds travel as JSON, which keeps half a surrogate pair. */
function attribute(random: Random): unknown {
  return random.chance(0.3) ? true : json(random, 2);
}

function json(random: Random, depth: number, strings = [...WORDS, HALF_A_PAIR]): unknown {
  const leaves = [
    () => random.pick(NUMBERS),
    () => random.pick(strings),
    () => random.pick([true, false, null]),
  ];
  return compound(random, depth, leaves, () => json(random, depth - 1, strings));
}

function any(random: Random, depth: number): unknown {
  const leaves = [
    () => json(random, 0, WORDS),
    () => random.pick([NaN, -0, Infinity, -Infinity, undefined, 2n ** 62n, -5n]),
    () => bytes(random),
  ];
  return compound(random, depth, leaves, () => any(random, depth - 1));
}

function compound(random: Random, depth: number, leaves: (() => unknown)[], inner: () => unknown): unknown {
  if (depth && random.chance(0.04)) return nest(random.pick([130, 400]));
  if (!depth || random.chance(0.5)) return random.pick(leaves)();
  if (random.chance(0.5)) return random.several(3, inner);
  return Object.fromEntries(random.several(4, () => [random.pick(KEYS), inner()]));
}

function bytes(random: Random): Uint8Array {
  // Now and then too many for one record.
  return Uint8Array.from(
    { length: random.chance(0.02) ? 70_000 : random.below(20) },
    (_, index) => index * 37,
  );
}
