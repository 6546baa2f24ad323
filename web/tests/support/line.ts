import { once } from 'node:events';
import { type AddressInfo, type Server, type Socket, connect, createServer } from 'node:net';

/** One person's connection to the local servers, which a test can cut. */
export class Line {
  private readonly servers: Server[] = [];
  private readonly sockets = new Set<Socket>();
  private isCut = false;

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

  mend(): void {
    this.isCut = false;
  }

  close(): void {
    this.cut();
    for (const server of this.servers) server.close();
  }

  private async forward(port: number): Promise<number> {
    const server = createServer({ noDelay: true }, (near) => {
      if (this.isCut) return void near.destroy();
      const far = connect({ host: '127.0.0.1', port, noDelay: true });
      this.pipe(near, far);
      this.pipe(far, near);
    });
    this.servers.push(server);
    await once(server.listen(0, '127.0.0.1'), 'listening');
    return (server.address() as AddressInfo).port;
  }

  private pipe(from: Socket, to: Socket): void {
    this.sockets.add(from);
    from.pipe(to);
    from.on('error', () => to.destroy());
    from.on('close', () => this.sockets.delete(from));
  }
}
