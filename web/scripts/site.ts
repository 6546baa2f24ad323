import { join } from 'node:path';

import { preview } from 'vite';

export interface Site {
  url: string;
  close(): Promise<void>;
}

/** Serves a project's `dist` on loopback, with the federation file beside it. Takes the next port if need be. */
export async function serveSite(root: string, federation: string, port = 0): Promise<Site> {
  const server = await preview({
    root,
    configFile: false,
    logLevel: 'error',
    appType: 'mpa',
    build: { outDir: join(root, 'dist') },
    preview: { host: '127.0.0.1', port },
    plugins: [
      {
        name: 'federation',
        configurePreviewServer({ middlewares }) {
          middlewares.use('/federation.toml', (_request, response) => response.end(federation));
        },
      },
    ],
  });
  const url = server.resolvedUrls?.local[0];
  if (!url) throw new Error('the site is not listening');
  return { url, close: () => server.close() };
}
