// The tests of streams again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./streams.test.js');
export {};
