//! Multi-Paxos over signed messages, with recovery for acceptors that forget.
