// The device's WebSockets.

import type { LinkOutput } from './core.js';

/** A link that has this much unsent is dropped. The device resends what matters from its outbox. */
const MAX_UNSENT_BYTES = 64 << 20;
/** A chaser is an empty message that follows a lone write, so that TCP soon notices if the write is lost. */
const CHASE_AFTER_MS = 10;
/** Only the relay can see losses. After each chaser from it, the device chases up to this many writes. */
const CHASED_WRITES = 8;

/** Only Node.js lets a socket read the answer to a failed dial. */
export interface Socket extends WebSocket {
  /** In seconds, if that was a node's 503. */
  retryAfter?: number;
}

/** What the core is told. */
export interface Listener {
  handleFrame(connection: number, frame: Uint8Array): void;
  handleClosed(connection: number): void;
  handleFailedDial(connection: number): void;
  handleTurnedAway(connection: number, retryAfter: number): void;
}

interface Link {
  socket: Socket;
  hasOpened: boolean;
  chasers: number;
  chase?: ReturnType<typeof setTimeout>;
}

export class Links {
  private readonly links = new Map<number, Link>();

  constructor(private readonly tell: (news: (core: Listener) => void) => void) {}

  carryOut(output: LinkOutput): void {
    const link = this.links.get(output.connection);
    if (output.type === 'connect') this.dial(output.connection, output.url);
    else if (output.type === 'close') this.drop(output.connection);
    else if (link && link.socket.bufferedAmount > MAX_UNSENT_BYTES) this.fail(output.connection);
    else if (link?.socket.readyState === WebSocket.OPEN) send(link, output.frame);
  }

  private dial(connection: number, url: string | undefined): void {
    if (url === undefined) return this.fail(connection);
    let socket: WebSocket;
    try {
      socket = new WebSocket(url);
    } catch (error) {
      console.warn(`Cannot dial ${url}`, error);
      return this.fail(connection);
    }
    const link: Link = { socket, hasOpened: false, chasers: 0 };
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => (link.hasOpened = true);
    socket.onclose = () => this.fail(connection);
    socket.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer)) this.fail(connection);
      else if (data.byteLength === 0) link.chasers = CHASED_WRITES;
      else this.tell((core) => core.handleFrame(connection, new Uint8Array(data)));
    };
    this.links.set(connection, link);
  }

  private fail(connection: number): void {
    const link = this.links.get(connection);
    const retryAfter = link?.socket.retryAfter;
    this.drop(connection);
    if (retryAfter !== undefined) this.tell((core) => core.handleTurnedAway(connection, retryAfter));
    else if (link?.hasOpened === false) this.tell((core) => core.handleFailedDial(connection));
    else this.tell((core) => core.handleClosed(connection));
  }

  private drop(connection: number): void {
    const socket = this.links.get(connection)?.socket;
    if (!socket) return;
    this.links.delete(connection);
    socket.onopen = socket.onclose = socket.onmessage = null;
    socket.close();
  }
}

function send(link: Link, frame: Uint8Array<ArrayBuffer>): void {
  link.socket.send(frame);
  if (link.chasers === 0) return;
  clearTimeout(link.chase);
  link.chase = setTimeout(() => {
    link.chasers--;
    if (link.socket.readyState === WebSocket.OPEN) link.socket.send(new Uint8Array());
  }, CHASE_AFTER_MS);
}
