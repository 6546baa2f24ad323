export { Board } from './board.js';
export { Tessellate, type ClientEvents } from './client.js';
export { TessellateError, type ErrorCode } from './errors.js';
export { type KeptAs, TessellateProvider, type ProviderEvents, type Status } from './provider.js';
export { type RestoredCopy, restoredCopies } from './restored-copies.js';
export { Space } from './space.js';
export type * from './types.js';
