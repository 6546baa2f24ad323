# `--relay` did not know a new operator's name

**Found by** a model tester of 230106d0.

**How it showed.** After Oslo had replaced Sydney, a device that had followed the change said that no relay is called oslo.

**Cause.** The names came from the home's federation file.

**Fix.** They come from the charter that the device has learned.

**Test.** `a_device_knows_a_new_operator_by_its_own_name`.

**Cost.** The SDK has one more call, `relay_names`.
