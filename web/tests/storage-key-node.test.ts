// The tests of storage-key again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./storage-key.test.js');
export {};
