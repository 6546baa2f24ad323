// The tests of saving again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./saving.test.js');
export {};
