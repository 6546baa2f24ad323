// Yjs spends most of a large board's load in `TextDecoder` and `TextEncoder`, which it calls for every key of
// every shape, and in making a `DataView` for every fraction. These read and write the same format without either.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';
import * as Y from 'yjs';

const [ARRAY, OBJECT, STRING, FLOAT64] = [117, 118, 119, 123];
const MAX_SHORT_BYTES = 24;
const SLOTS = 1024;

const remembered = new Array<string>(SLOTS).fill('');
const float = new DataView(new ArrayBuffer(8));

/** Like `Y.applyUpdate`. */
export function readUpdate(doc: Y.Doc, update: Uint8Array, origin: unknown): void {
  Y.applyUpdateV2(doc, update, origin, Decoder);
}

/** Leaves out what is waiting for a dependency, which Yjs adds only with its own encoders. */
export function encodeState(doc: Y.Doc, stateVector?: Uint8Array): Uint8Array {
  return Y.encodeStateAsUpdateV2(doc, stateVector, new Encoder());
}

/** Like {@link encodeState}, with `null` for each attribute or value that the format cannot hold. */
export function encodeLeniently(doc: Y.Doc): Uint8Array {
  return Y.encodeStateAsUpdateV2(doc, undefined, new LenientEncoder());
}

class LenientEncoder extends Y.UpdateEncoderV1 {
  override writeAny(value: unknown): void {
    this.writeOrNull(value, writeAny);
  }

  override writeJSON(value: unknown): void {
    this.writeOrNull(value, (encoder, one) => encoding.writeVarString(encoder, JSON.stringify(one)));
  }

  private writeOrNull(value: unknown, write: (encoder: encoding.Encoder, value: unknown) => void): void {
    try {
      const bytes = encoding.encode((apart) => write(apart, value));
      encoding.writeUint8Array(this.restEncoder, bytes);
    } catch {
      write(this.restEncoder, null);
    }
  }
}

class Encoder extends Y.UpdateEncoderV1 {
  override writeAny(value: unknown): void {
    writeAny(this.restEncoder, value);
  }
}

class Decoder extends Y.UpdateDecoderV1 {
  override readAny(): unknown {
    return readAny(this.restDecoder);
  }
}

function readAny(decoder: decoding.Decoder): unknown {
  const kind = decoder.arr[decoder.pos];
  if (kind === FLOAT64 && decoder.pos + 8 < decoder.arr.length) return readFloat(decoder);
  if (kind !== STRING && kind !== OBJECT && kind !== ARRAY) return decoding.readAny(decoder);
  decoder.pos++;
  if (kind === STRING) return readString(decoder);
  let count = decoding.readVarUint(decoder);
  if (kind === ARRAY) {
    const array = [];
    while (count-- > 0) array.push(readAny(decoder));
    return array;
  }
  const object: Record<string, unknown> = {};
  while (count-- > 0) object[readString(decoder)] = readAny(decoder);
  return object;
}

function readFloat(decoder: decoding.Decoder): number {
  decoder.pos++;
  for (let index = 0; index < 8; index++) float.setUint8(index, decoding.readUint8(decoder));
  return float.getFloat64(0);
}

function readString(decoder: decoding.Decoder): string {
  const { arr: bytes, pos } = decoder;
  const [length = Infinity, start] = [bytes[pos], pos + 1];
  if (length > MAX_SHORT_BYTES) return decoding.readVarString(decoder);
  let hash = length;
  for (let index = 0; index < length; index++) hash = (hash * 31 + (bytes[start + index] ?? 0)) % SLOTS;

  const known = remembered[hash] ?? '';
  let isKnown = known.length === length;
  // Only in ASCII are a string's code units its bytes.
  for (let index = 0; isKnown && index < length; index++) {
    const unit = known.charCodeAt(index);
    isKnown = unit < 128 && unit === bytes[start + index];
  }
  if (!isKnown) return (remembered[hash] = decoding.readVarString(decoder));
  decoder.pos = start + length;
  return known;
}

function writeAny(encoder: encoding.Encoder, value: unknown): void {
  if (typeof value === 'string') {
    encoding.write(encoder, STRING);
    writeString(encoder, value);
  } else if (typeof value === 'number' && !Number.isInteger(value) && Math.fround(value) !== value) {
    encoding.write(encoder, FLOAT64);
    float.setFloat64(0, value);
    for (let index = 0; index < 8; index++) encoding.write(encoder, float.getUint8(index));
  } else if (Array.isArray(value)) {
    encoding.write(encoder, ARRAY);
    encoding.writeVarUint(encoder, value.length);
    for (const item of value) writeAny(encoder, item);
  } else if (typeof value === 'object' && value !== null && !(value instanceof Uint8Array)) {
    const keys = Object.keys(value);
    encoding.write(encoder, OBJECT);
    encoding.writeVarUint(encoder, keys.length);
    for (const key of keys) {
      writeString(encoder, key);
      writeAny(encoder, (value as Record<string, unknown>)[key]);
    }
  } else {
    encoding.writeAny(encoder, value as never);
  }
}

function writeString(encoder: encoding.Encoder, text: string): void {
  let isShortAscii = text.length <= MAX_SHORT_BYTES;
  for (let index = 0; isShortAscii && index < text.length; index++)
    isShortAscii = text.charCodeAt(index) < 128;
  if (!isShortAscii) return encoding.writeVarString(encoder, text);
  encoding.write(encoder, text.length);
  for (let index = 0; index < text.length; index++) encoding.write(encoder, text.charCodeAt(index));
}
