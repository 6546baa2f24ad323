# Nothing was erased from a bucket that has no call to delete many objects

**Found by** a model tester of 230106d0.

**How it showed.** A deleted group's objects were still there after 90 s. By reading, a bucket that keeps versions kept them too.

**Cause.** The library sends `DeleteObjects` even for one key. Only the manual warned of versions.

**Fix.** Objects are deleted one by one, which every service can do. That also avoids the library's panic at an odd answer to the other call. `node --check` writes, lists, reads and erases an object, and refuses a bucket that gives it a version. Versioning that is turned on later is noticed only by the next check.

**Test.** `a_bucket_needs_no_call_to_delete_many_objects_and_must_keep_no_versions`.

**Cost.** A request for each object. `rolling-restart` refuses settings whose bucket does not work.
