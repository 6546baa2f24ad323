// The provider's tests again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./saving.test.js');
export {};
