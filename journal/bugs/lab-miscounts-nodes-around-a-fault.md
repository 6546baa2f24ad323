# The lab miscounted nodes' work around a fault

**Fixed.** We found this by reading, while adding windows after faults. It concerns `per_edit` and `main_thread_busy`. Processor time and memory come from the kernel, and were right.

- A node was asked for its counters at the very moment when a fault struck it. If it lost that race, the phase before had none of its work, and a later one all of it since the start.
- Trunks' counters were added up first. When one trunk closed the sum fell, which the lab took for a restart, so it counted every other trunk's bytes again.

Nodes are now read 100 ms early. One that does not answer keeps its last reading, a restart is known by the process's id, and each trunk is compared with itself.
