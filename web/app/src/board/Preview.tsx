import { exportToBlob } from '@excalidraw/excalidraw';
import { useEffect, useState } from 'react';
import type { Board, VersionId } from 'tessellate-sync';

import { explain } from '../words';
import { type Contents, readContents } from './contents';

const PICTURE_PIXELS = 1600;

interface Shown {
  picture?: string;
  notes?: string;
  message?: string;
}

export function Preview({
  board,
  version,
  isOffline,
}: {
  board: Board;
  version: VersionId;
  isOffline: boolean;
}) {
  const [{ picture, notes, message }, setShown] = useState<Shown>({});
  const waiting = isOffline ? 'This version will show once there is a connection.' : 'Loading…';
  useEffect(() => {
    let isWanted = true;
    const show = async (contents: Contents) => {
      const image = isWanted && contents.elements.length > 0 && (await draw(contents));
      if (!isWanted) return;
      const canvas = image
        ? { picture: URL.createObjectURL(image) }
        : { message: 'The whiteboard was empty.' };
      setShown({ ...canvas, notes: contents.notes });
    };
    const load = async () => {
      const contents = await readContents(board, await board.version(version));
      await show(contents);
      if (contents.missingImages > 0) await contents.whenLoaded.then(() => show(contents));
    };
    load().catch((error: unknown) => setShown({ message: explain(error) }));
    return () => void (isWanted = false);
  }, [board, version]);
  useEffect(() => () => URL.revokeObjectURL(picture ?? ''), [picture]);
  return (
    <div className="preview">
      {picture ? <img src={picture} alt="The whiteboard in this version" /> : <p>{message ?? waiting}</p>}
      {notes && <pre aria-label="The notes in this version">{notes}</pre>}
    </div>
  );
}

const draw = ({ elements, files }: Contents) =>
  (exportToBlob as (scene: object) => Promise<Blob>)({ elements, files, maxWidthOrHeight: PICTURE_PIXELS });
