# A node misread what its bucket said, and shared a folder with another federation

**Found by** a model tester, by reading.

**How it showed.** `node --check` refused a service that names versions and keeps none. Versioning that was turned on later went unnoticed, and a missing bucket counted as lost objects. Two federations with one key and one URL would delete each other's objects.

**Cause.** A version's id was taken for versioning, only the check looked for it, and every 404 was a missing object. A relay's folder was named after its key alone.

**Fix.** The check tries to read the deleted version, and a running node repeats it every five minutes. `NoSuchBucket` is a failure. A federation that begins with `safeguards` names its folders after itself, and older ones keep their names.

**Test.** `a_bucket_needs_no_call_to_delete_many_objects_and_must_keep_no_versions`, `a_missing_bucket_is_no_missing_object` and `only_a_new_federation_names_its_folders_after_itself`. No test waits for the repeated check, and Cloudflare R2 was not tried.

**Cost.** Four more calls every five minutes.
