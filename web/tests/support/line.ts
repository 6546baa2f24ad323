import { once } from 'node:events';
import { type AddressInfo, type Server, type Socket, connect, createServer } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const PACKET_BYTES = 1400;

type Direction = 'sent' | 'received';

/** One person's connection to the local servers, which a test can slow down, hang or cut. */
export class Line {
  /** Added in each direction. */
  delayMs = 0;
  /** In each direction, for all connections together. Nothing is lost, however much waits. */
  kbitPerS = Infinity;
  dials = 0;
  readonly bytes = { sent: 0, received: 0 };
  /** Servers' ports that the line does not reach. */
  readonly blocked = new Set<number>();
  private readonly servers: Server[] = [];
  private readonly sockets = new Set<Socket>();
  private readonly freeAtMs = { sent: 0, received: 0 };
  private isCut = false;
  private stall: { ended: Promise<void>; end: () => void; only: Direction | undefined } | undefined;

  /** Returns the text with every loopback URL replaced by one that goes through this line. */
  async reroute(text: string): Promise<string> {
    for (const [url, scheme = '', port] of text.matchAll(/(\w+):\/\/127\.0\.0\.1:(\d+)\//g)) {
      text = text.replace(url, `${scheme}://127.0.0.1:${await this.forward(Number(port))}/`);
    }
    return text;
  }

  cut(): void {
    this.isCut = true;
    for (const socket of this.sockets) socket.destroy();
  }

  /** Takes connections and requests, and passes nothing on until it is mended. */
  hang(only?: Direction): void {
    let end = () => {};
    this.stall = { ended: new Promise((resolve) => (end = resolve)), end, only };
  }

  mend(): void {
    this.stall?.end();
    this.stall = undefined;
    this.isCut = false;
  }

  close(): void {
    this.cut();
    for (const server of this.servers) server.close();
  }

  private async forward(port: number): Promise<number> {
    const server = createServer({ noDelay: true }, (near) => {
      if (this.isCut || this.blocked.has(port)) return void near.destroy();
      this.dials++;
      const far = connect({ host: '127.0.0.1', port, noDelay: true });
      this.pipe(near, far, 'sent');
      this.pipe(far, near, 'received');
    });
    this.servers.push(server);
    await once(server.listen(0, '127.0.0.1'), 'listening');
    return (server.address() as AddressInfo).port;
  }

  /** How long until these bytes have passed. */
  private queueMs(direction: Direction, bytes: number): number {
    const now = performance.now();
    this.freeAtMs[direction] = Math.max(this.freeAtMs[direction], now) + (bytes * 8) / this.kbitPerS;
    return this.freeAtMs[direction] - now;
  }

  private pipe(from: Socket, to: Socket, direction: Direction): void {
    this.sockets.add(from);
    let queue: Promise<unknown> = Promise.resolve();
    const pass = (deliver: () => unknown, bytes = 0) => {
      const waitMs = this.delayMs + this.queueMs(direction, bytes);
      const isHeld = (this.stall?.only ?? direction) === direction;
      queue = Promise.all([queue, isHeld && this.stall?.ended, waitMs > 0 && sleep(waitMs)]).then(deliver);
    };
    from.on('data', (chunk) => {
      this.bytes[direction] += chunk.length;
      const size = this.kbitPerS < Infinity ? PACKET_BYTES : chunk.length;
      for (let start = 0; start < chunk.length; start += size) {
        const packet = chunk.subarray(start, start + size);
        pass(() => to.writable && to.write(packet), packet.length);
      }
    });
    from.on('end', () => pass(() => to.end()));
    from.on('error', () => to.destroy());
    from.on('close', () => this.sockets.delete(from));
  }
}
