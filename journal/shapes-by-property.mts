// Compares four ways to keep shapes in Yjs. From `web/`: npx tsx ../journal/shapes-by-property.mts

import { randomBytes } from 'node:crypto';

import { type Properties, ShapeStore } from '../web/app/src/whiteboard/store.js';
import * as Y from '../web/node_modules/yjs/dist/yjs.mjs';

interface Model {
  add(shapes: Properties[]): void;
  move(shapes: Properties[], to: Properties): void;
  remove(shapes: Properties[]): void;
}

const MODELS: Record<string, (doc: Y.Doc) => Model> = {
  'whole shapes': (doc) => {
    const map = doc.getMap('shapes');
    const set = (shapes: Properties[], to = {}) => shapes.forEach((s) => map.set(`${s.id}`, { ...s, ...to }));
    return { add: set, move: set, remove: (shapes) => shapes.forEach((s) => map.delete(`${s.id}`)) };
  },
  'a map for each shape': (doc) => {
    const map = doc.getMap('shapes');
    return {
      add: (shapes) => shapes.forEach((s) => map.set(`${s.id}`, new Y.Map(Object.entries(s)))),
      move: (shapes, to) => shapes.forEach((s) => Object.entries(to).forEach(([k, v]) => map.get(s.id).set(k, v))),
      remove: (shapes) => shapes.forEach((s) => map.delete(`${s.id}`)),
    };
  },
  'a record, and a map of changes': (doc) => {
    const [map, changes] = [doc.getMap('shapes'), doc.getMap('changes')];
    return {
      add: (shapes) => shapes.forEach((s) => map.set(`${s.id}`, s)),
      move: (shapes, to) => shapes.forEach((s) => changes.set(`${s.id}/place`, to)),
      remove: (shapes) => shapes.forEach((s) => [map.delete(`${s.id}`), changes.delete(`${s.id}/place`)]),
    };
  },
  'a record, and an array of changes': (doc) => {
    const store = new ShapeStore(doc);
    store.history.destroy();
    const id = (s: Properties) => `${s.id}`;
    return {
      add: (shapes) => store.write(shapes.map((s) => ({ id: id(s), after: s }))),
      move: (shapes, to) => store.write(shapes.map((s) => ({ id: id(s), before: s, after: { ...s, ...to } }))),
      remove: (shapes) => store.write(shapes.map((s) => ({ id: id(s), before: s }))),
    };
  },
};

const shapes = Array.from({ length: 3000 }, (_, at) => ({
  ...{ id: randomBytes(16).toString('base64url').slice(1), type: 'rectangle', x: at, y: at, width: 90, height: 60 },
  ...{ angle: 0, strokeColor: '#1e1e1e', backgroundColor: '#a5d8ff', fillStyle: 'solid', strokeWidth: 2 },
  ...{ strokeStyle: 'solid', roughness: 1, opacity: 100, groupIds: [], frameId: null, index: `a${at}` },
  ...{ roundness: { type: 3 }, seed: 1e9 + at, link: null, locked: false },
}));

console.table(
  Object.entries(MODELS).map(([name, open]) => {
    const doc = new Y.Doc();
    const model = open(doc);
    let sent = 0;
    doc.on('update', (update: Uint8Array) => (sent = update.length));
    const kb = (bytes = Y.encodeStateAsUpdate(doc).length) => Math.round(bytes / 1000);
    const drag = (by: number) => doc.transact(() => model.move(shapes, { x: by + 0.5, y: by + 0.5 }));
    doc.transact(() => model.add(shapes));
    const made = kb();
    drag(0);
    const [dragSent, afterOne] = [kb(sent), kb()];
    for (let by = 1; by < 100; by++) drag(by);
    const [afterHundred, state] = [kb(), Y.encodeStateAsUpdate(doc)];
    const loads = Array.from({ length: 5 }, () => {
      const start = performance.now();
      Y.applyUpdate(new Y.Doc(), state);
      return Math.round(performance.now() - start);
    });
    doc.transact(() => model.remove(shapes));
    return { name, made, dragSent, afterOne, afterHundred, loadMs: loads.sort((a, b) => a - b)[2], deleted: kb() };
  }),
);
