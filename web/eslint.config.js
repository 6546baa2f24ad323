import js from '@eslint/js';
import hooks from 'eslint-plugin-react-hooks';
import { defineConfig } from 'eslint/config';
import typescript from 'typescript-eslint';

export default defineConfig(
  { ignores: ['**/dist', 'client/wasm', 'target', '.toolchain'] },
  js.configs.recommended,
  {
    files: ['**/*.ts', '**/*.tsx'],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      '@typescript-eslint/no-confusing-void-expression': 'off',
      '@typescript-eslint/restrict-template-expressions': ['error', { allowNumber: true }],
      'no-restricted-syntax': [
        'error',
        {
          selector: `CallExpression[callee.name='eventually'] CallExpression[callee.property.name='ok'][arguments.length=1]`,
          message:
            'Give it a message. Node.js can take a minute to make one from the source, and the wait runs out.',
        },
      ],
      '@typescript-eslint/no-floating-promises': [
        'error',
        { allowForKnownSafeCalls: [{ from: 'package', package: 'node:test', name: 'test' }] },
      ],
    },
  },
  { files: ['examples/**'], languageOptions: { globals: { console: 'readonly' } } },
  { files: ['app/src/**'], extends: [hooks.configs.flat.recommended] },
);
