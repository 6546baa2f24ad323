// Shows other people's pointers.

import type { Collaborator, ExcalidrawImperativeAPI, SocketId } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';

import { nameIn } from '../board/people';
import { cursorIdOf } from '../colours';

export function bindCursors(api: ExcalidrawImperativeAPI, provider: TessellateProvider): () => void {
  const { awareness } = provider;
  const draw = (_changes?: unknown, origin?: unknown) => {
    if (origin === 'local') return;
    const collaborators = new Map<SocketId, Collaborator>();
    for (const [client, state] of awareness.getStates()) {
      const { x, y, tool, button } = (state.pointer ?? {}) as Record<string, unknown>;
      if (client === awareness.clientID || typeof x !== 'number' || typeof y !== 'number') continue;
      collaborators.set(String(client) as SocketId, {
        id: cursorIdOf(provider.userOf(client) ?? ''),
        username: nameIn(state.user),
        pointer: { x, y, tool: tool === 'laser' ? 'laser' : 'pointer' },
        button: button === 'down' ? 'down' : 'up',
      });
    }
    api.updateScene({ collaborators });
  };
  awareness.on('change', draw);
  draw();
  return () => awareness.off('change', draw);
}
