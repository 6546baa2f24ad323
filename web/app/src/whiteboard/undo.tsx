// Replaces Excalidraw's Undo and Redo with Yjs's. Excalidraw's own puts back whole values, which takes other
// people's words out of a text, and it never hears of a pasted image.

import { CaptureUpdateAction } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import { equalityDeep } from 'lib0/function';
import { useSyncExternalStore } from 'react';
import type * as Y from 'yjs';

import { historyOf, notesIn } from '../notes/text';
import { isBeingStored } from './images';
import { type ShapeBinding, inHand } from './shapes';
import { EDITOR } from './typing';

/** Whatever follows one of these is a new step, unless the user is in the middle of a text or a line. */
const STEP_STARTS = ['pointerdown', 'keydown', 'paste', 'drop'];
const HAS_OWN_UNDO = '.excalidraw, .cm-content, input, textarea';
const STACK_EVENTS = ['stack-item-added', 'stack-item-popped', 'stack-cleared'] as const;

export function bindUndo(api: ExcalidrawImperativeAPI, doc: Y.Doc, shapes: ShapeBinding): () => void {
  const { history } = shapes.store;
  const isBusy = () => inHand(api.getAppState()).length > 0 || api.getAppState().cursorButton === 'down';
  /** How far Undo and Redo may go in an open text, and the kind of input that it last had. */
  let typing = { firstStep: 0, undone: 0, inputType: '' };
  const startStep = () => {
    if (isBusy()) return;
    shapes.write();
    history.stopCapturing();
    typing = { firstStep: history.undoStack.length, undone: 0, inputType: '' };
  };

  /** A text area forgets its own history whenever someone else's words are put into it. */
  const stepInText = (event: Event, name: 'undo' | 'redo') => {
    event.preventDefault();
    shapes.write();
    if (name === 'redo' && typing.undone === 0) return;
    // Steps from before the text was opened stay out of reach.
    const older = history.undoStack.splice(0, typing.firstStep);
    if (history[name]()) typing.undone += name === 'undo' ? 1 : -1;
    history.undoStack = [...older, ...history.undoStack];
  };
  const isInText = ({ target }: Event) => target instanceof Element && target.matches(EDITOR);
  /** A restore leaves the focus in neither the canvas nor the notes. */
  const stepOutside = (event: Event, name: 'undo' | 'redo') => {
    event.preventDefault();
    if (history.isRestoreNext(name) && !api.getAppState().viewModeEnabled) step(name);
  };
  const handleKey = (event: KeyboardEvent) => {
    const name = !event.isComposing && actionFor(event);
    if (name && isInText(event)) stepInText(event, name);
    else if (name && !(event.target instanceof Element && event.target.closest(HAS_OWN_UNDO)))
      stepOutside(event, name);
  };
  const handleInput = (event: InputEvent) => {
    if (!isInText(event)) return;
    const { inputType } = event;
    if (inputType.startsWith('history'))
      return stepInText(event, inputType === 'historyUndo' ? 'undo' : 'redo');
    if (typing.inputType && typing.inputType !== inputType) history.stopCapturing();
    typing.inputType = inputType;
  };

  /** An image that was pasted a moment ago is not in the document yet. */
  const takeBackImage = () => {
    const all = api.getSceneElementsIncludingDeleted();
    const elements = all.filter(
      (element) => element.type !== 'image' || !isBeingStored(api, doc, shapes.store.name, element),
    );
    if (elements.length < all.length) api.updateScene({ elements, captureUpdate: CaptureUpdateAction.NEVER });
    return elements.length < all.length;
  };

  const step = (name: 'undo' | 'redo') => {
    if (history[`${name}Stack`].length === 0) return;
    const [before, notes] = [shapes.store.read(), notesIn(doc).toJSON()];
    history[name]();
    if (notes !== notesIn(doc).toJSON()) return;
    const after = shapes.store.read();
    if (before.size === after.size && [...before].every(([id, shape]) => equalityDeep(shape, after.get(id))))
      api.setToast({ message: `That step has been overridden, so there was nothing to ${name}.` });
  };

  const subscribe = (listener: () => void) => {
    for (const event of STACK_EVENTS) history.on(event, listener);
    return () => STACK_EVENTS.forEach((event) => history.off(event, listener));
  };

  for (const name of ['undo', 'redo'] as const) {
    const label = name === 'undo' ? 'Undo' : 'Redo';
    api.registerAction({
      name,
      label: `buttons.${name}`,
      trackEvent: false,
      keyTest: (event) => actionFor(event) === name,
      perform: () => {
        if (!isBusy() && !(name === 'undo' && takeBackImage())) step(name);
        return false;
      },
      PanelComponent: function StepButton({ updateData }) {
        const isEmpty = useSyncExternalStore(subscribe, () => history[`${name}Stack`].length === 0);
        return (
          <button
            type="button"
            className="ToolIcon ToolIcon_type_button ToolIcon_size_medium ToolIcon--plain"
            aria-label={label}
            data-testid={`button-${name}`}
            disabled={isEmpty}
            onClick={() => updateData(null)}
          >
            <div className="ToolIcon__icon" aria-disabled={isEmpty}>
              <svg
                viewBox="0 0 20 20"
                fill="none"
                stroke="currentColor"
                strokeWidth="1.25"
                strokeLinecap="round"
              >
                <path
                  d="M7 4 4 7l3 3M4 7h8a4 4 0 0 1 0 8H9"
                  transform={name === 'redo' ? 'matrix(-1 0 0 1 20 0)' : undefined}
                />
              </svg>
            </div>
          </button>
        );
      },
    });
  }

  const listening = new AbortController();
  const options = { capture: true, signal: listening.signal };
  for (const event of STEP_STARTS) addEventListener(event, startStep, options);
  addEventListener('keydown', handleKey, options);
  addEventListener('beforeinput', handleInput, options);
  const part = history.shareRestoresWith(historyOf(notesIn(doc)));
  return () => {
    listening.abort();
    part();
  };
}

function actionFor({ ctrlKey, metaKey, shiftKey, key, code }: KeyboardEvent | React.KeyboardEvent) {
  // A keyboard without Latin letters has them by position.
  const letter = /^[a-z]$/i.test(key) ? key.toUpperCase() : code.replace('Key', '');
  if ((ctrlKey || metaKey) && letter === 'Z') return shiftKey ? 'redo' : 'undo';
  return ctrlKey && letter === 'Y' ? 'redo' : undefined;
}
