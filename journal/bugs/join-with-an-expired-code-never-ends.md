# A join never ended on a device whose link code had expired

**Found by** a model tester, once in a run under load.

**How it showed.** The join had no outcome, and counted as unsaved work.

**Cause.** No group seats a device that relays have turned down, and nothing else ended a join.

**Fix.** Such a device refuses its joins, and gives its standing as the reason. It costs nothing.

**Test.** `a_join_by_a_device_whose_code_has_expired_is_refused`.
