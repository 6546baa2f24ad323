import type { Tessellate } from 'tessellate-sync';

import { useConnection, useLive } from './hooks';

const MEANING = {
  connecting: 'Looking for the nearest relay.',
  online: 'An edit is saved once two relays have it. Changing members takes three.',
  'cut-off':
    'Fewer than three relays are in reach. Edits go on, but members cannot be changed, and a removal could go unheard.',
  offline: 'No relay is in reach. Edits stay on this device until one is.',
};

export function Relays({ client }: { client: Tessellate }) {
  const { relays } = useLive(client, 'connectivity', () => client.connectivity);
  const state = useConnection(client);
  const count = `${relays.filter(({ reachable }) => reachable).length} of ${relays.length} relays`;
  const summary = {
    online: count,
    connecting: 'Connecting…',
    'cut-off': `Cut off: ${count}`,
    offline: 'Offline',
  }[state];
  return (
    <>
      <button className={`quiet relays ${state}`} popoverTarget="relays" aria-label={summary}>
        {relays.map(({ name, reachable }) => (
          <i key={name} className={reachable ? 'dot up' : 'dot'} />
        ))}
        <span>{summary}</span>
      </button>
      <div id="relays" popover="auto" className={state}>
        <ul>
          {relays.map(({ name, reachable, current }) => (
            <li key={name} data-current={current}>
              <i className={reachable ? 'dot up' : 'dot'} />
              <span className="grow">{name}</span>
              <small>{current ? 'Connected' : reachable ? 'Reachable' : 'Out of reach'}</small>
            </li>
          ))}
        </ul>
        <p>{MEANING[state]}</p>
      </div>
    </>
  );
}
