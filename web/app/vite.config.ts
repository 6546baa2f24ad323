import { cpSync, readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join, relative } from 'node:path';
import { fileURLToPath } from 'node:url';

import { type Plugin, defineConfig } from 'vite';

const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));

/** Excalidraw would fetch its fonts from a third party, which would learn who draws when. */
function copyFonts() {
  cpSync(here('../node_modules/@excalidraw/excalidraw/dist/prod/fonts'), here('dist/fonts'), {
    recursive: true,
  });
}

/** Excalidraw would also turn to that party whenever the site's copy of a font did not load. */
function dropFontFallback(): Plugin {
  const fallback = /\w+\.push\(new URL\(\w+,\s*\w+\.ASSETS_FALLBACK_URL\)\)/;
  let isDropped = false;
  return {
    name: 'drop-font-fallback',
    transform(code, id) {
      if (!id.includes('@excalidraw') || !fallback.test(code)) return;
      isDropped = true;
      return code.replace(fallback, 'void 0');
    },
    generateBundle() {
      if (!isDropped) this.error('Excalidraw now finds its fonts in another way');
    },
  };
}

/** Gives the service worker the files to keep. The 13 MB Chinese font is kept only once it is used. */
function writeServiceWorker() {
  const files = readdirSync(here('dist'), { recursive: true, withFileTypes: true })
    .filter((entry) => entry.isFile() && !entry.parentPath.includes('Xiaolai'))
    .map((entry) => `/${relative(here('dist'), join(entry.parentPath, entry.name))}`)
    .filter((path) => !path.includes('/rare/'));
  const code = readFileSync(here('service-worker.js'), 'utf8');
  writeFileSync(here('dist/service-worker.js'), `const FILES = ${JSON.stringify(files)};\n${code}`);
}

/** Translations and diagram converters, which load on demand. */
const isRare = ({ moduleIds }: { moduleIds: string[] }) =>
  moduleIds.some((id) => /\/locales\/(?!en-)|mermaid|cytoscape|katex/.test(id));

export default defineConfig({
  build: {
    chunkSizeWarningLimit: 4000,
    rolldownOptions: {
      checks: { moduleLevelDirective: false },
      output: { chunkFileNames: (chunk) => `assets/${isRare(chunk) ? 'rare/' : ''}[name]-[hash].js` },
    },
  },
  plugins: [
    dropFontFallback(),
    {
      name: 'static-files',
      writeBundle() {
        copyFonts();
        writeServiceWorker();
      },
    },
  ],
});
