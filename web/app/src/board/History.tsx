import './history.css';

import { useCallback, useState } from 'react';
import type { BoardInfo, Tessellate, TessellateProvider, VersionId } from 'tessellate-sync';

import { useAction, useAnswer, useConnection, useLive } from '../hooks';
import { Confirm, Dialog, Problem } from '../parts';
import { dismissRestore, followRestore, useRestores } from '../Restores';
import type { People } from './people';
import { Preview } from './Preview';
import { restore } from './restoring';

const DATES = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short' });
/** No event tells of others' versions. */
const LIST_EVERY_MS = 3000;

interface Props {
  client: Tessellate;
  provider: TessellateProvider;
  info: BoardInfo;
  people: People;
  onClose: () => void;
}

export function History({ client, provider, info, people, onClose }: Props) {
  const { board } = provider;
  const isSynced = useLive(provider, 'synced', () => provider.synced);
  const isOffline = ['offline', 'cut-off'].includes(useConnection(client));
  const { run, isWaiting, error } = useAction();
  const lastRestore = useRestores().get(board.id);
  const isRestoring = lastRestore?.state === 'running';
  const [name, setName] = useState('');
  const [changes, setChanges] = useState(0);
  const [picked, setPicked] = useState<VersionId>();
  const read = useCallback(
    async () => ({ changes, isSynced, all: (await board.versions()).reverse() }),
    [board, changes, isSynced],
  );
  const versions = useAnswer(client, 'boards', read, LIST_EVERY_MS);
  const isListed = versions?.changes === changes && versions.isSynced === isSynced;
  // Only the user changes which version the buttons act on.
  if (!picked && isListed && !isWaiting && versions.all[0]) setPicked(versions.all[0].id);
  const shown = versions?.all.find(({ id }) => id === picked);
  const isBusy = isWaiting || isRestoring || !isSynced || !isListed;
  const absence = picked ? 'This version has been deleted.' : 'There are no versions since you joined.';

  const change = (action: () => Promise<unknown>) => {
    dismissRestore(board.id);
    run(() => action().finally(() => setChanges((count) => count + 1)));
  };
  const bringBack = async (id: VersionId) => {
    if (await followRestore(board.id, restore(provider, id))) onClose();
  };
  const save = async () => {
    setPicked(await board.saveVersion(name.trim()));
    setName('');
  };
  const remove = async (id: VersionId) => {
    await board.deleteVersion(id);
    setPicked((now) => (now === id ? undefined : now));
  };

  return (
    <Dialog title="Version history" onClose={onClose}>
      <div className="history">
        <nav aria-label="Versions">
          <form
            className="row"
            onSubmit={(event) => {
              event.preventDefault();
              change(save);
            }}
          >
            <input
              className="grow"
              aria-label="Name of a new version"
              placeholder="Name the board as it is"
              maxLength={60}
              value={name}
              onChange={({ target }) => setName(target.value)}
            />
            <button disabled={isBusy || !name.trim()}>Save</button>
          </form>
          <div className="versions">
            {versions?.all.map((version) => (
              <button key={version.id} aria-pressed={version === shown} onClick={() => setPicked(version.id)}>
                <bdi>{version.name ?? 'Automatic'}</bdi>
                <small>
                  {DATES.format(version.time)}
                  {version.author && <bdi> · {people.nameOf(version.author)}</bdi>}
                </small>
              </button>
            ))}
          </div>
          <small>
            The board gets a version about once an hour while it changes. Those thin out, and go after 90
            days. Named ones stay.
          </small>
        </nav>
        {shown ? (
          <Preview key={shown.id} board={board} version={shown.id} isOffline={isOffline} />
        ) : (
          <p className="preview">{isListed && !isWaiting ? absence : 'Loading…'}</p>
        )}
      </div>
      <Problem>
        {error ||
          (lastRestore?.reason ?? (isSynced ? '' : 'Saving and restoring versions need a connection.'))}
      </Problem>
      {shown && (
        <fieldset className="row version-actions" disabled={isBusy}>
          {info.role === 'admin' && (
            <Confirm
              key={`delete ${shown.id}`}
              label="Delete version"
              question="Delete for everyone?"
              onConfirm={() => change(() => remove(shown.id))}
            />
          )}
          {info.role === 'admin' && shown.closedToNewcomers && (
            <Confirm
              key={`open ${shown.id}`}
              label="Show to later members"
              question="Let all editors see it?"
              onConfirm={() => change(() => board.openVersion(shown.id))}
            />
          )}
          <small className="grow">
            {shown.closedToNewcomers &&
              'Some members joined after this version. Restoring it shows it to them.'}
          </small>
          <button className="primary" onClick={() => change(() => bringBack(shown.id))}>
            {isRestoring ? 'Restoring…' : 'Restore'}
          </button>
        </fieldset>
      )}
    </Dialog>
  );
}
