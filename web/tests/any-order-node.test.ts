// The seeded calls again, in Node.js.

process.env.TESSELLATE_TEST_RUNTIME = 'node';
await import('./any-order.test.js');
export {};
