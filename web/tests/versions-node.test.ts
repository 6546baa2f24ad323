// The tests of versions again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./versions.test.js');
export {};
