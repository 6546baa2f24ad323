// A notes app with no editor, on either service.

import * as Y from 'yjs';

const PARAGRAPHS = 30;
const WRITTEN_AT_ONCE = 20;
const WORDS = 'plan road map budget launch design review sprint goal risk owner metric'.split(' ');

async function load() {
  const isRival = new URLSearchParams(location.search).has('hocuspocus');
  const { backend } = await (isRival ? import('./hocuspocus.js') : import('./tessellate.js'));
  const write = async (board: string, paragraphs: number) => {
    const doc = new Y.Doc();
    const connection = backend.connect(board, doc);
    doc.getXmlFragment().push(Array.from({ length: paragraphs }, paragraph));
    await connection.whenSaved();
    connection.close();
  };
  return {
    ...backend,
    async firstNote() {
      await write(await backend.createBoard(await backend.createSpace(), 'First'), 1);
    },
    async fill(count: number) {
      const [space, boards] = [await backend.createSpace(), [] as string[]];
      while (boards.length < count) {
        const titles = Array.from({ length: WRITTEN_AT_ONCE }, (_, at) => `Note ${boards.length + at}`);
        const made = await Promise.all(titles.map((title) => backend.createBoard(space, title)));
        await Promise.all(made.map((board) => write(board, PARAGRAPHS)));
        boards.push(...made);
      }
      return space;
    },
    async show(space: string, count: number) {
      const boards = await backend.list(space, count);
      const item = (textContent: string) => Object.assign(document.createElement('li'), { textContent });
      document.body.replaceChildren(...boards.map(({ title }) => item(title)));
      return boards.map(({ id }) => id);
    },
    /** Returns how many paragraphs it has found. */
    async index(space: string, boards: string[]) {
      let found = 0;
      await backend.readAll(space, boards, (update) => {
        const doc = new Y.Doc();
        Y.applyUpdate(doc, update);
        found += doc.getXmlFragment().toJSON().split('</paragraph>').length - 1;
      });
      return found / PARAGRAPHS;
    },
  };
}

/** As a block editor would store it. */
function paragraph(): Y.XmlElement {
  const [block, inner] = [new Y.XmlElement('block'), new Y.XmlElement('paragraph')];
  block.setAttribute('id', crypto.randomUUID());
  for (const name of ['textColor', 'backgroundColor', 'textAlignment']) inner.setAttribute(name, 'default');
  const words = Array.from({ length: 15 }, () => WORDS[Math.floor(Math.random() * WORDS.length)]);
  inner.insert(0, [new Y.XmlText(words.join(' '))]);
  block.insert(0, [inner]);
  return block;
}

declare global {
  var notes: ReturnType<typeof load>;
}

globalThis.notes = load();
