# `status --wait` never ended against a node of another release

**Fixed.** The guide has an operator install the new program, run `status --wait` and then restart. Release 0.4 sends no `is_level`, which was read as false, so a healthy node was never safe to restart. A model tester found it.

A report without that field now goes by `is_repaired`. The same kind of fault is closed elsewhere too: any of the core's fields may be missing, `--json` prints what the node sent, and `status` reads only the two settings that it needs from `node.toml`, which may be a later release's.

Test: `status_works_against_nodes_of_earlier_and_later_releases`.
