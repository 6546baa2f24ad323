import './styles.css';

import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';

import { App, Failure } from './App';
import { ignoreDoubleClicks } from './parts';
import { resumeSession } from './session';
import { loadFederation } from './site-files';

declare global {
  interface Window {
    EXCALIDRAW_ASSET_PATH: string;
  }
}

window.EXCALIDRAW_ASSET_PATH = '/';
if (isSecureContext) navigator.serviceWorker.register('/service-worker.js').catch(console.warn);
ignoreDoubleClicks();

const root = createRoot(document.getElementById('root') as HTMLElement);
try {
  const federation = await loadFederation();
  const resumed = await resumeSession(federation);
  root.render(
    <StrictMode>
      <App federation={federation} resumed={resumed} />
    </StrictMode>,
  );
} catch (error) {
  root.render(<Failure error={error} />);
}
