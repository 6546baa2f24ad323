//! Tessellate Sync for Rust applications.
