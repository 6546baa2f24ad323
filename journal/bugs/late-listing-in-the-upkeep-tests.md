# A test read an old list of key packages after the new one

**How it showed.** `a_used_key_package_is_replaced` failed once on a loaded machine. It had seen the generation rise, and then found no new package.

**Cause.** The test read the list twice. Its helper asked all five relays with the nonce 0, and returned as soon as any listing had come. That could be a late answer to an earlier call, or come from a relay that had yet to copy the new list. So the second reading could be the old list.
The failed run left no record, so this rests on the code: `Keyring::refill` raises the generation only when it adds a package.

**Wrong guess.** A package's keys follow from its expiry, so a refill could have made the used one again. The keyring remembers withdrawn packages to prevent just that.

**Fix.** The helper draws a nonce, and takes only its own relay's answer to it. The assertions are unchanged. `these_tests_take_no_late_answer_for_the_current_list` fails with the old helper.
