// Everything that a document shows, as text that differs if any value's type, digits or order of keys does.

import { toHexString } from 'lib0/buffer';
import * as Y from 'yjs';

import { rootsOf } from './edits.js';

interface Insert {
  insert: unknown;
  attributes?: object;
}

export function describe(doc: Y.Doc): string[] {
  return Object.entries(rootsOf(doc)).flatMap(([name, root]) => linesOf(name, root));
}

function linesOf(path: string, value: unknown): string[] {
  if (!(value instanceof Y.AbstractType)) return [`${path} = ${literal(value)}`];
  const list = (items: unknown[]) => items.flatMap((item, index) => linesOf(`${path}/${index}`, item));
  const map = (entries: object) =>
    sorted(entries).flatMap(([key, entry]) => linesOf(`${path}/${JSON.stringify(key)}`, entry));
  const head = (kind: string) => `${path} is ${kind}`;
  if (value instanceof Y.Map) {
    const kind = value instanceof Y.XmlHook ? `hook ${value.hookName}` : 'map';
    return [head(kind), ...map(Object.fromEntries(value.entries()))];
  }
  if (value instanceof Y.Array) return [head('array'), ...list(value.toArray())];
  if (value instanceof Y.XmlElement) {
    return [head(`element ${value.nodeName}`), ...map(value.getAttributes()), ...list(value.toArray())];
  }
  if (value instanceof Y.XmlFragment) return [head('fragment'), ...list(value.toArray())];
  if (!(value instanceof Y.Text)) return [head('of no known type')];
  const runs = runsOf(value).flatMap(([insert, format], index) =>
    linesOf(`${path}/${index}${format}`, insert),
  );
  return [head(value instanceof Y.XmlText ? 'XML text' : 'text'), ...map(value.getAttributes()), ...runs];
}

/** Yjs ends a run at every format's mark, also one that changes nothing. */
function runsOf(text: Y.Text): [unknown, string][] {
  const runs: [unknown, string][] = [];
  for (const { insert, attributes = {} } of text.toDelta() as Insert[]) {
    const [last, format] = [runs.at(-1), literal(sorted(attributes))];
    if (typeof insert === 'string' && typeof last?.[0] === 'string' && last[1] === format) last[0] += insert;
    else runs.push([insert, format]);
  }
  return runs;
}

function literal(value: unknown): string {
  if (value instanceof Y.Doc) return `subdocument ${value.guid} ${literal(value.meta)}`;
  if (value instanceof Uint8Array) return `bytes ${toHexString(value)}`;
  if (Array.isArray(value)) return `[${value.map(literal).join()}]`;
  if (typeof value === 'object' && value) return `object ${literal(Object.entries(value))}`;
  if (typeof value === 'string') return JSON.stringify(value);
  return `${typeof value} ${Object.is(value, -0) ? '-0' : String(value)}`;
}

function sorted(entries: object): [string, unknown][] {
  return Object.entries(entries).sort(([one], [other]) => (one < other ? -1 : 1));
}
