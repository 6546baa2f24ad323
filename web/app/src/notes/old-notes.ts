// Version 0.3 kept the notes as Tiptap's tree, in the XML fragment `notes`. A new app has no use for this file.
//
// Every item of the tree gets a twin in the Markdown, whose id and neighbours follow from the item's own. So
// devices that convert different states of the tree write the same twins, and a late edit lands in its place.

/* eslint-disable @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs declares its interfaces as classes. */

import { writeVarUint } from 'lib0/encoding';
import * as Y from 'yjs';

import { rankOf, stableClient } from '../stable-client';

type Node = Y.XmlFragment | Y.XmlText;
type Gap = [after: Y.ID | null, before: Y.ID | null];

/** A node's twin is four empty places, around its opening markup, its content and its closing markup. */
const PLACES = 4;
/** Above every twin's rank, so that markup stays outside the text that is typed against it. */
const MARKUP_RANK = 2 ** 14;
const MARKS: Partial<Record<string, [open: string, close: string]>> = {
  bold: ['**', '**'],
  italic: ['*', '*'],
  strike: ['~~', '~~'],
  code: ['`', '`'],
  underline: ['<u>', '</u>'],
};

export const oldNotesIn = (doc: Y.Doc): Y.XmlFragment => doc.getXmlFragment('notes');

/** Adds to `markdown` whatever it lacks of the old notes in the same document. */
export function convertOldNotes(doc: Y.Doc, markdown: Y.Text): void {
  const twins = new Twins(doc, markdown);
  twins.addChildren(oldNotesIn(doc), [null, null], '');
  doc.transact((transaction) => {
    Y.applyUpdate(doc, twins.encode());
    for (const item of twins.outdated()) item.delete(transaction);
  });
}

class Twins {
  private readonly items: Y.Item[] = [];
  private readonly deletedText = Y.createDeleteSet();
  private readonly deletedNodes: Y.ID[] = [];
  /** The places that have markup before them already. */
  private readonly marked: Set<string>;

  constructor(
    private readonly doc: Y.Doc,
    private readonly markdown: Y.Text,
  ) {
    const markup = itemsOf(markdown).filter(isMarkup);
    this.marked = new Set(markup.map(({ rightOrigin }) => JSON.stringify(rightOrigin)));
  }

  addChildren(parent: Node, [start, end]: Gap, indent: string): void {
    const items = itemsOf(parent);
    const width = parent instanceof Y.XmlText ? 1 : PLACES;
    const twinIds = numberTwins(parent, items, width);
    const twinOf = (id: Y.ID, place: number) => {
      const item = Y.getItem(this.doc.store, id);
      return plus(twinIds.get(item) as Y.ID, (id.clock - item.id.clock) * width + place);
    };
    const linkMarkup = linksIn(items);
    let position = 0;
    for (const item of items) {
      const { content, deleted, length } = item;
      const id = twinOf(item.id, 0);
      const after = item.origin ? twinOf(item.origin, width - 1) : start;
      const gap: Gap = [after, item.rightOrigin ? twinOf(item.rightOrigin, 0) : end];
      const isText = width === 1 && !deleted && content instanceof Y.ContentString;
      this.add(id, gap, isText ? content.copy() : new Y.ContentDeleted(length * width));

      if (deleted && width === 1) {
        const ranges = this.deletedText.clients.get(id.client) ?? [];
        this.deletedText.clients.set(id.client, [...ranges, { clock: id.clock, len: length }]);
      } else if (deleted) {
        for (let node = 0; node < length; node++) this.deletedNodes.push(plus(id, node * PLACES));
      } else if (content instanceof Y.ContentFormat) {
        const markup = linkMarkup.get(item) ?? MARKS[content.key]?.[(content.value as unknown) ? 0 : 1];
        this.addMarkup([after, id], markup ?? '');
      } else if (width === PLACES && content instanceof Y.ContentType) {
        this.addNode(content.type as Node, id, indent, position++);
      }
    }
  }

  encode(): Uint8Array {
    const encoder = new Y.UpdateEncoderV1();
    const write = (...numbers: number[]) => numbers.forEach((n) => writeVarUint(encoder.restEncoder, n));
    const clients = new Map<number, Y.Item[]>();
    for (const item of this.items.sort(byClock)) {
      if (!clients.get(item.id.client)?.push(item)) clients.set(item.id.client, [item]);
    }
    write(clients.size);
    for (const [client, items] of clients) {
      write(items.length, client, 0);
      for (const item of items) item.write(encoder, 0);
    }
    write(this.deletedText.clients.size);
    for (const [client, ranges] of this.deletedText.clients) {
      write(client, ranges.length);
      for (const { clock, len } of ranges.sort((a, b) => a.clock - b.clock)) write(clock, len);
    }
    return encoder.toUint8Array();
  }

  /** Twins and markup of what the tree has lost since. What users have typed among them stays. */
  outdated(): Y.Item[] {
    const outdated = itemsOf(this.markdown).filter(
      (item) => isMarkup(item) && item.rightOrigin && Y.isDeleted(this.deletedText, item.rightOrigin),
    );
    for (const id of this.deletedNodes) {
      const last = Y.getItem(this.doc.store, plus(id, PLACES - 1));
      for (let item = Y.getItem(this.doc.store, id); item !== last && item.right; item = item.right) {
        if (rankOf(item.id.client) >= 0) outdated.push(item);
      }
    }
    return outdated;
  }

  private addNode(node: Node, id: Y.ID, indent: string, position: number): void {
    const gap = (place: number): Gap => [plus(id, place), plus(id, place + 1)];
    const [open, close, inner] =
      node instanceof Y.XmlElement ? markupOf(node as Y.XmlElement, indent, position) : [];
    // A late edit may renumber a list, which must not give its items a second number.
    const isNumbered = /\d\. $/.test(open ?? '') && this.marked.has(JSON.stringify(plus(id, 1)));
    if (!isNumbered) this.addMarkup(gap(0), open ?? '');
    this.addChildren(node, gap(1), inner ?? indent);
    this.addMarkup(gap(2), close ?? '');
  }

  private addMarkup(gap: Gap, text: string): void {
    if (text) this.add(Y.createID(stableClient(MARKUP_RANK, gap, text), 0), gap, new Y.ContentString(text));
  }

  private add(id: Y.ID, [after, before]: Gap, content: Y.Item['content']): void {
    this.items.push(new Y.Item(id, null, after, null, before, this.markdown, null, content));
  }
}

/** Each old client's items under one parent become one client, in their order. Ties keep their order too. */
function numberTwins(parent: Node, items: Y.Item[], width: number): Map<Y.Item, Y.ID> {
  const [ids, next] = [new Map<Y.Item, Y.ID>(), new Map<number, Y.ID>()];
  for (const item of items.toSorted(byClock)) {
    const { client } = item.id;
    const id = next.get(client) ?? Y.createID(stableClient(client >>> 18, parent._item?.id, client), 0);
    ids.set(item, id);
    next.set(client, plus(id, item.length * width));
  }
  return ids;
}

function markupOf(node: Y.XmlElement, indent: string, position: number): [string, string, string?] {
  const parent = node.parent instanceof Y.XmlElement ? node.parent : undefined;
  const start = parent?.nodeName === 'listItem' && position === 0 ? '' : indent;
  // Markdown would take the line after a list or a quote for part of it.
  const blankLine = parent ? '' : '\n';
  switch (node.nodeName) {
    case 'heading':
      return [`${start}${'######'.slice(0, Number(node.getAttribute('level')) || 1)} `, '\n'];
    case 'bulletList':
    case 'orderedList':
      return ['', blankLine];
    case 'listItem': {
      const number = (Number(parent?.getAttribute('start')) || 1) + position;
      const [bullet, step] = parent?.nodeName === 'orderedList' ? [`${number}. `, '   '] : ['- ', '  '];
      return [indent + bullet, '', indent + step];
    }
    case 'blockquote':
      return ['', blankLine, `${indent}> `];
    case 'codeBlock':
      return [`${start}\`\`\`${node.getAttribute('language') ?? ''}\n`, `\n${indent}\`\`\`\n`];
    case 'horizontalRule':
      return [`${start}***`, '\n'];
    case 'hardBreak':
      return ['', `\n${indent}`];
    default:
      return [start, '\n'];
  }
}

/** The markup of each item that starts or ends a link. A link that spells its own address needs none. */
function linksIn(items: Y.Item[]): Map<Y.Item, string> {
  const markup = new Map<Y.Item, string>();
  let link: { start: Y.Item; href: string; text: string } | undefined;
  for (const item of items.filter(({ deleted }) => !deleted)) {
    const { content } = item;
    if (link && content instanceof Y.ContentString) link.text += content.str;
    if (!(content instanceof Y.ContentFormat) || content.key !== 'link') continue;
    if (link && link.href !== link.text) {
      markup.set(link.start, `${markup.get(link.start) ?? ''}[`).set(item, `](${link.href})`);
    }
    const href = (content.value as { href?: unknown } | null)?.href;
    link = typeof href === 'string' ? { start: item, href, text: '' } : undefined;
  }
  return markup;
}

/** Deleted items too, since others name them as neighbours. */
function itemsOf(type: Node | Y.Text): Y.Item[] {
  const items = [];
  for (let item = type._start; item; item = item.right) items.push(item);
  return items;
}

const isMarkup = ({ id }: Y.Item) => rankOf(id.client) === MARKUP_RANK;
const byClock = (a: Y.Item, b: Y.Item) => a.id.clock - b.id.clock;
const plus = ({ client, clock }: Y.ID, count: number) => Y.createID(client, clock + count);
