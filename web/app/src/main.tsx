import './styles.css';

import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';

import { App } from './App';
import { Notice } from './parts';
import { messageOf, resumeSession } from './session';

declare global {
  interface Window {
    EXCALIDRAW_ASSET_PATH: string;
  }
}

window.EXCALIDRAW_ASSET_PATH = '/';
if (isSecureContext) navigator.serviceWorker.register('/service-worker.js').catch(console.warn);

const root = createRoot(document.getElementById('root') as HTMLElement);
try {
  const response = await fetch('/federation.toml');
  if (!response.ok) throw new Error(`the federation file could not be loaded (${response.status})`);
  const federation = await response.text();
  const resumed = await resumeSession(federation);
  root.render(
    <StrictMode>
      <App federation={federation} resumed={resumed} />
    </StrictMode>,
  );
} catch (error) {
  root.render(<Notice title="Tessellate could not start">{messageOf(error)}</Notice>);
}
