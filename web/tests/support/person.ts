// Someone who uses the app with a mouse and a keyboard.

import assert from 'node:assert/strict';
import { join } from 'node:path';

import type { Page } from 'playwright-core';

import { WEB } from '../../scripts/cluster.js';
import type { Line } from './line.js';
import { type Visitor, type World, eventually, openTab } from './world.js';

export type Point = [x: number, y: number];

export interface Shape extends Record<'x' | 'y' | 'width' | 'height' | 'angle', number> {
  id: string;
  type: string;
  backgroundColor: string;
  boundElements: { id: string }[] | null;
  points?: Point[];
  fileId?: string;
  originalText?: string;
  containerId?: string | null;
}

interface Scene {
  shapes: Shape[];
  selected: string[];
  /** The text that is open for typing. */
  editing?: string;
  /** Whether a press would take hold of a point of the selected line. */
  isOverPoint: boolean;
  /** Where the canvas's (0, 0) is on the screen. */
  origin: Point;
  zoom: number;
  files: Record<string, { dataURL: string }>;
  cursors: string[];
}

export class Person {
  /** Opens the app for the first time, by an invite link if there is one. */
  static async arrive(world: World, name: string, link = ''): Promise<Person> {
    const visitor = await world.visitor(join(WEB, 'app'));
    return Person.enter({ ...visitor, url: await visitor.line.reroute(visitor.url) }, name, link);
  }

  static async enter(visitor: Visitor, name: string, link: string): Promise<Person> {
    const page = await openTab(visitor, link && new URL(link).hash);
    await page.getByLabel('Your name').fill(name);
    await page.getByRole('button', { name: 'Start' }).click();
    await page.getByRole('button', { name: 'Continue' }).click();
    if (link) await page.locator(link.endsWith('/space') ? '.boards' : 'canvas.interactive').waitFor();
    return new Person(page, visitor.line);
  }

  private constructor(
    readonly page: Page,
    readonly line: Line,
  ) {}

  get notes() {
    return this.page.getByRole('textbox', { name: 'Notes' });
  }

  click(button: string): Promise<void> {
    return this.page.getByRole('button', { name: button, exact: true }).click();
  }

  sees(text: string | RegExp): Promise<void> {
    return this.page.getByText(text, { exact: true }).first().waitFor();
  }

  async createBoard(title: string): Promise<void> {
    await this.page.getByLabel('Title of a new board').fill(title);
    await this.click('New board');
    await this.sees('Saved');
  }

  async inviteLink(role: 'Can view' | 'Can edit' | 'Admin'): Promise<string> {
    await this.click('Share');
    await this.page.getByLabel('Role for the link').selectOption({ label: role });
    await this.click('Create link');
    const link = await this.page.getByLabel('Invite link').inputValue();
    await this.click('Close');
    return link;
  }

  async pickTool(tool: string): Promise<void> {
    await this.page.locator('label', { has: this.page.getByTestId(`toolbar-${tool}`) }).click();
  }

  async draw(tool: string, from: Point, to: Point): Promise<void> {
    await this.pickTool(tool);
    await this.page.mouse.move(...from);
    await this.page.mouse.down();
    await this.page.mouse.move(...to, { steps: 4 });
    await this.page.mouse.up();
  }

  async type(text: string): Promise<void> {
    await this.notes.focus();
    await this.page.keyboard.press('Control+End');
    await this.page.keyboard.type(text);
  }

  /** Pastes a picture onto the whiteboard at this point. */
  async pasteImage(at: Point, bytes: Buffer, type: string): Promise<void> {
    await this.page.mouse.click(...at);
    await this.page.evaluate(
      ({ bytes, type }) => {
        const clipboardData = new DataTransfer();
        clipboardData.items.add(new File([new Uint8Array(bytes)], 'picture', { type }));
        document.activeElement?.dispatchEvent(new ClipboardEvent('paste', { clipboardData, bubbles: true }));
      },
      { bytes: [...bytes], type },
    );
  }

  /** What the canvas shows. A canvas has no elements to look at, so this asks the component behind it. */
  scene(): Promise<Scene> {
    return this.page.evaluate(() => {
      interface Fiber {
        return: Fiber;
        stateNode: {
          getSceneElements?: () => Scene['shapes'];
          files: Scene['files'];
          state: Record<'scrollX' | 'scrollY' | 'offsetLeft' | 'offsetTop', number> & {
            collaborators: Map<string, { username: string }>;
            selectedElementIds: object;
            editingTextElement: Shape | null;
            selectedLinearElement: { hoverPointIndex: number } | null;
            zoom: { value: number };
          };
        } | null;
      }
      const properties = Object.entries(document.querySelector('.excalidraw') ?? {});
      let fiber = properties.find(([key]) => key.startsWith('__reactFiber'))?.[1] as Fiber;
      while (!fiber.stateNode?.getSceneElements) fiber = fiber.return;
      const { files, state } = fiber.stateNode;
      const cursors = [...state.collaborators.values()].map(({ username }) => username);
      const zoom = state.zoom.value;
      const origin: Point = [state.offsetLeft + state.scrollX * zoom, state.offsetTop + state.scrollY * zoom];
      const editing = state.editingTextElement?.id;
      const selected = Object.keys(state.selectedElementIds);
      const isOverPoint = (state.selectedLinearElement?.hoverPointIndex ?? -1) >= 0;
      return {
        shapes: fiber.stateNode.getSceneElements(),
        isOverPoint,
        files,
        cursors,
        selected,
        editing,
        origin,
        zoom,
      };
    });
  }

  seesShapes(types: string[]): Promise<void> {
    return eventually(async () =>
      assert.deepEqual((await this.scene()).shapes.map(({ type }) => type).sort(), types),
    );
  }

  seesNotes(text: string): Promise<void> {
    const withoutCarets = (notes: Element) => {
      const copy = notes.cloneNode(true) as Element;
      for (const caret of Array.from(copy.querySelectorAll('.caret'))) caret.remove();
      return copy.textContent;
    };
    return eventually(async () => assert.equal(await this.notes.evaluate(withoutCarets), text));
  }
}
