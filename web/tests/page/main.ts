// A blank page.

import { makeHarness } from './harness.js';

globalThis.lib = makeHarness(globalThis, location.href);
