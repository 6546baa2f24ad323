// Builds the tests' harness once for all their files, in the folder that the argument names.

import { resolve } from 'node:path';

import { buildHarnessIn } from '../tests/support/project.js';

await buildHarnessIn(resolve(process.argv[2] ?? 'target/harness'));
