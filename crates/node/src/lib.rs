//! Runs the relay core on real sockets and disks.
