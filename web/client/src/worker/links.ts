// The device's WebSockets.

import type { LinkOutput } from './core.js';

/** A link that has this much unsent is dropped. The device resends what matters from its outbox. */
const MAX_UNSENT_BYTES = 64 << 20;

export class Links {
  private readonly sockets = new Map<number, WebSocket>();

  constructor(
    private readonly onFrame: (connection: number, frame: Uint8Array) => void,
    private readonly onClosed: (connection: number) => void,
  ) {}

  carryOut(output: LinkOutput): void {
    const socket = this.sockets.get(output.connection);
    if (output.type === 'connect') this.dial(output.connection, output.url);
    else if (output.type === 'close') this.drop(output.connection);
    else if (socket && socket.bufferedAmount > MAX_UNSENT_BYTES) this.fail(output.connection);
    else if (socket?.readyState === WebSocket.OPEN) socket.send(output.frame);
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
    socket.binaryType = 'arraybuffer';
    socket.onclose = () => this.fail(connection);
    socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer) this.onFrame(connection, new Uint8Array(data));
      else this.fail(connection);
    };
    this.sockets.set(connection, socket);
  }

  private fail(connection: number): void {
    this.drop(connection);
    this.onClosed(connection);
  }

  private drop(connection: number): void {
    const socket = this.sockets.get(connection);
    if (!socket) return;
    this.sockets.delete(connection);
    socket.onclose = socket.onmessage = null;
    socket.close();
  }
}
