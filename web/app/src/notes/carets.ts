// Shows other people's carets. The binding's own version puts a colour that another member wrote into a style.

import type { Extension, Range } from '@codemirror/state';
import { Decoration, EditorView, ViewPlugin, WidgetType } from '@codemirror/view';
import type { Awareness } from 'y-protocols/awareness';
import * as Y from 'yjs';

import { nameIn } from '../board/people';

class Caret extends WidgetType {
  constructor(
    readonly name: string,
    readonly colour: string,
  ) {
    super();
  }

  override eq({ name, colour }: Caret): boolean {
    return name === this.name && colour === this.colour;
  }

  toDOM(): HTMLElement {
    const [caret, label] = [document.createElement('span'), document.createElement('span')];
    caret.className = 'caret';
    caret.style.color = label.style.background = this.colour;
    label.textContent = this.name;
    caret.append(label);
    return caret;
  }
}

export function carets(text: Y.Text, awareness: Awareness): Extension {
  const announce = EditorView.updateListener.of(({ view, state }) => {
    const { anchor, head } = state.selection.main;
    const place = (index: number) => Y.createRelativePositionFromTypeIndex(text, index);
    const caret = view.hasFocus ? [anchor, head].map(place) : null;
    if (JSON.stringify(caret) !== JSON.stringify(awareness.getLocalState()?.caret ?? null))
      awareness.setLocalStateField('caret', caret);
  });

  const redraw = ViewPlugin.define((view) => {
    const handleChange = (_changes: unknown, origin: unknown) => origin !== 'local' && view.dispatch();
    awareness.on('change', handleChange);
    return {
      destroy() {
        awareness.off('change', handleChange);
        awareness.setLocalStateField('caret', null);
      },
    };
  });

  const draw = EditorView.decorations.of(({ state }) => {
    const others = [...awareness.getStates()].filter(([client]) => client !== awareness.clientID);
    const ranges = others.flatMap(([, { user, caret }]): Range<Decoration>[] => {
      const [anchor, head] = indexesOf(text, caret).map((index) => Math.min(index, state.doc.length));
      if (anchor === undefined || head === undefined) return [];
      const colour = colourIn(user);
      const widget = Decoration.widget({ widget: new Caret(nameIn(user), colour), side: 1 }).range(head);
      if (anchor === head) return [widget];
      const selection = Decoration.mark({ attributes: { style: `background-color: ${colour}33` } });
      return [widget, selection.range(Math.min(anchor, head), Math.max(anchor, head))];
    });
    return Decoration.set(ranges, true);
  });

  return [announce, redraw, draw];
}

/** Anything could be in another member's awareness state. */
function indexesOf(text: Y.Text, caret: unknown): number[] {
  try {
    return (caret as unknown[]).flatMap((json) => {
      const relative = Y.createRelativePositionFromJSON(json);
      const place = Y.createAbsolutePositionFromRelativePosition(relative, text.doc as Y.Doc);
      return place?.type === text ? [place.index] : [];
    });
  } catch {
    return [];
  }
}

function colourIn(user: unknown): string {
  const colour = (user as { color?: unknown } | null | undefined)?.color;
  return typeof colour === 'string' && /^#[0-9a-f]{6}$/i.test(colour) ? colour : '#666666';
}
