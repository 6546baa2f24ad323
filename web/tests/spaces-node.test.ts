// The tests of spaces again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./spaces.test.js');
export {};
