# The app lost its device when the federation file was reformatted

A model tester aligned the file's equals signs, and every user got the welcome screen. The app named its store after a key that it found with a regular expression, and fell back to another name. The service worker also kept any answer of status 200 as that file.

The app now parses the file as TOML, and fails if it has no key. The page keeps the file itself, and only one that parses. A device that 0.8 has stored under the other name is still found. The test is in `web/tests/app-truth.test.ts`. It costs a TOML parser in the page.
