// Moves attachments between the app and the host in pieces, so that little is in memory at a time.

import { uint53 } from 'lib0/random';

import { bytesOf, checkWhole, readWhole } from './bytes.js';
import { platform } from './platform/index.js';
import type { Tab } from './tab.js';
import type { Adding, AttachmentContent, AttachmentId, BoardId, ByteRange } from './types.js';

const PIECE_BYTES = 1 << 20;

export async function addAttachment(
  tab: Tab,
  board: BoardId,
  content: AttachmentContent,
  { signal, onProgress }: Adding,
): Promise<AttachmentId> {
  signal?.throwIfAborted();
  let stored = content instanceof Blob ? content.size : 'byteLength' in content ? content.byteLength : 0;
  const inPieces = (stream: ReadableStream, size?: number) =>
    addStream(tab, board, stream, size, signal, (bytes) =>
      onProgress?.({ stored: (stored = bytes), saved: 0 }),
    );
  let id: AttachmentId;
  if (content instanceof ReadableStream) {
    id = await tab.whileReading(board, inPieces(content), true);
  } else if (stored > PIECE_BYTES) {
    const [source, size] = [copyOf(content), stored];
    id = await tab.whileReading(
      board,
      despiteTakeovers(tab, () => inPieces(streamOf(source), size)),
    );
  } else if (content instanceof Blob && !platform.broadcastsBlobs) {
    const added = readWhole(content).then((bytes) => tab.call('addAttachment', board, bytes));
    id = await tab.whileReading(board, added);
  } else {
    id = await tab.call('addAttachment', board, copyOf(content));
  }
  if (signal?.aborted) {
    await tab.call('removeAttachment', board, id);
    signal.throwIfAborted();
  }
  if (onProgress)
    void followUpload(tab, board, id, (share) => onProgress({ stored, saved: Math.floor(share * stored) }));
  return id;
}

export function attachmentStream(
  tab: Tab,
  board: BoardId,
  id: AttachmentId,
  range: ByteRange,
): ReadableStream<Uint8Array<ArrayBuffer>> {
  const reading = { reader: uint53(), start: range.start ?? 0, end: range.end ?? Infinity, hasBegun: false };
  const cancel = () => endTransfer(tab, reading.reader);
  const pull = async (stream: ReadableStreamDefaultController<Uint8Array<ArrayBuffer>>) => {
    try {
      const [bytes, isLast] = await tab.call('readAttachment', board, id, { ...reading });
      [reading.start, reading.hasBegun] = [reading.start + bytes.length, true];
      if (bytes.length > 0) stream.enqueue(bytes);
      if (!isLast) return;
      stream.close();
    } catch (error) {
      stream.error(error);
    }
    cancel();
  };
  return new ReadableStream({ pull, cancel }, { highWaterMark: 0 });
}

async function addStream(
  tab: Tab,
  board: BoardId,
  stream: ReadableStream<unknown>,
  size: number | undefined,
  signal: AbortSignal | undefined,
  onStored: (bytes: number) => void,
): Promise<AttachmentId> {
  const reader = stream.getReader();
  // That ends a read that is waiting.
  const stop = () => void reader.cancel().catch(() => undefined);
  signal?.addEventListener('abort', stop);
  tab.onClose.add(stop);
  let [draft, stored]: [string | undefined, number] = [undefined, 0];
  try {
    draft = await tab.call('beginAttachment', board, size ?? 0);
    for await (const piece of piecesOf(reader)) {
      signal?.throwIfAborted();
      await tab.call('extendAttachment', board, draft, piece);
      onStored((stored += piece.length));
    }
    signal?.throwIfAborted();
    if (size !== undefined && !tab.closedBy) checkWhole(size, stored);
    return await tab.call('finishAttachment', board, draft);
  } finally {
    signal?.removeEventListener('abort', stop);
    tab.onClose.delete(stop);
    stop();
    if (draft) endTransfer(tab, draft);
  }
}

/** Each piece lasts until the next is asked for. */
async function* piecesOf(reader: ReadableStreamDefaultReader<unknown>): AsyncGenerator<Uint8Array> {
  const piece = new Uint8Array(PIECE_BYTES);
  let length = 0;
  for (let next; !(next = await reader.read()).done;) {
    if (!(ArrayBuffer.isView(next.value) || next.value instanceof ArrayBuffer))
      throw new TypeError('the stream of an attachment must give bytes');
    for (let rest = bytesOf(next.value); rest.length > 0;) {
      const part = rest.subarray(0, PIECE_BYTES - length);
      piece.set(part, length);
      [rest, length] = [rest.subarray(part.length), (length + part.length) % PIECE_BYTES];
      if (length === 0) yield piece;
    }
  }
  if (length > 0) yield piece.slice(0, length);
}

/** The app may reuse its buffer as soon as the call returns, and that may be shared memory. */
function copyOf(content: Blob | ArrayBufferView | ArrayBuffer): Blob | Uint8Array {
  return content instanceof Blob ? content : bytesOf(content).slice();
}

function streamOf(source: Blob | Uint8Array): ReadableStream {
  if (source instanceof Blob) return source.stream();
  return new ReadableStream({
    start(stream) {
      stream.enqueue(source);
      stream.close();
    },
  });
}

/** A new host has none of the pieces that the last was given. */
async function despiteTakeovers<T>(tab: Tab, work: () => Promise<T>): Promise<T> {
  for (;;) {
    const { takeovers } = tab;
    try {
      return await work();
    } catch (error) {
      if (tab.takeovers === takeovers) throw error;
    }
  }
}

async function followUpload(
  tab: Tab,
  board: BoardId,
  id: AttachmentId,
  tell: (share: number) => void,
): Promise<void> {
  for (let known = -1; known < 1;) {
    // It fails only if the client has ended.
    const answer = await tab.call('savedShare', board, id, known).catch(() => undefined);
    if (answer?.share === undefined) return;
    tell((known = answer.share));
  }
}

function endTransfer(tab: Tab, name: string | number): void {
  // A host ends the transfers of a tab that has closed.
  tab.call('endTransfer', name).catch(() => undefined);
}
