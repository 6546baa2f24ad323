export function bytesOf(content: ArrayBufferView | ArrayBuffer): Uint8Array {
  if (!ArrayBuffer.isView(content)) return new Uint8Array(content);
  return new Uint8Array(content.buffer, content.byteOffset, content.byteLength);
}

/** A browser ends the reading of a file that has shrunk without any error. */
export function checkWhole(size: number, bytesRead: number): void {
  if (bytesRead !== size)
    throw new DOMException('the file changed while it was being read', 'NotReadableError');
}

export async function readWhole(blob: Blob): Promise<Uint8Array> {
  const [size, bytes] = [blob.size, bytesOf(await blob.arrayBuffer())];
  checkWhole(size, bytes.length);
  return bytes;
}

/** A file or buffer from an iframe is no instance of this page's classes. */
export function inOwnRealm<T>(content: T): T | Blob | Uint8Array {
  if (content instanceof Blob) return content;
  const kind = Object.prototype.toString.call(content);
  if (kind === '[object Blob]' || kind === '[object File]') return new Blob([content as Blob]);
  return kind === '[object ArrayBuffer]' ? bytesOf(content as ArrayBuffer) : content;
}
