// The tests of on-demand again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./on-demand.test.js');
export {};
