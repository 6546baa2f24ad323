// The tests of signing in again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./signing-in.test.js');
export {};
